# Bug 2630: a visit's stream stayed silent after a join

- **Found by** the second tester of the clients, a model.
- **Symptom.** It omitted the purchases under the ledger code.
- **Cause.** The subscription kept its handle to the visit.
- **Fix.** It changes to the stored group.
- **Test.** `subscription_to_a_visited_stall_…` in `scenarios/purchases.rs` of the device simulation.
