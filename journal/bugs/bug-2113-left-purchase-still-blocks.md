# Bug 2113: a purchase that was left still blocked price codes

- **Found by** the stall tester, a model.
- **Symptom.** After `leave` and one scan of the printed code, price codes failed with `purchase_pending`, and the summary said to stay near the lost till.
- **Cause.** Both read the visit's state, which a scan resets.
- **Fix.** Both read the purchase's `is_left`. A further order is exempt in both directions between a stall and its failovers.
- **Test.** `purchase_at_a_lost_till_…` in `scenarios/purchases.rs` of the device simulation.
