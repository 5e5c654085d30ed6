# Bug 2107: one id paid as a visitor and as a member of one stall

- **Found by** the stall tester, a model, and the tester of the interfaces.
- **Symptom.** `pay --id` paid again after a deleted visit or a restored store.
- **Cause.** Only `buy` checked the stall's other record.
- **Fix.** Every submission to a stall passes the check of bug 2106.
- **Test.** `id_of_a_deleted_visit_…` and `id_of_a_lost_store_…` in `scenarios/purchases.rs` of the device simulation.
