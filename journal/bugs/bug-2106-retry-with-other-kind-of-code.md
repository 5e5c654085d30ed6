# Bug 2106: a retry under the stall's other kind of code was paid too

- **Found by** the stall tester, a model.
- **Symptom.** With two tickets, an unanswered purchase and its retry under the ledger code were both paid.
- **Cause.** The check of the visits skipped the purchase's own stall.
- **Fix.** `purchase_check.rs` has one check over all of a vendor's visits and stores, in place of four partial ones.
- **Test.** The two tests `second_attempt_with_the_ledger_code_…` in `scenarios/purchases.rs` of the device simulation.
- **Cost.** After `leave`, the same amount under a ledger code needs `--further-order` for ten minutes, because no tag can link it.
