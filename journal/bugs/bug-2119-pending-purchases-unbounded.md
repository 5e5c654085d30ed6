# Bug 2119: pending purchases had no limit

- **Found by** the tester of the limits, a model.
- **Symptom.** 3,000 waited, and each took longer than the last.
- **Cause.** A visit had no admission check.
- **Fix.** It has the engine's limit of 2,048.
- **Test.** `visited_stall_refuses_a_purchase_beyond_…` in `scenarios/purchases.rs` of the device simulation.
