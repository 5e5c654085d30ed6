# Bug 2631: a restart did not resume a pending top-up

- **Found by** the second tester of the clients, a model.
- **Symptom.** It stayed pending in range.
- **Cause.** Only purchases were resumed.
- **Fix.** Top-ups are too, and are polled every 20 s.
- **Test.** `pending_top_up_completes_…` in `scenarios/purchases.rs` of the device simulation.
