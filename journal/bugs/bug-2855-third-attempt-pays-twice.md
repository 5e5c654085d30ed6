# Bug 2855: a third attempt paid twice at one till

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** The first and third attempts were both applied there.
- **Cause.** An unanswered second attempt counted as replacing the first.
- **Fix.** Only a paid attempt ends an order.
- **Test.** `third_attempt_awaits_…` in `scenarios/orders.rs` of the device simulation.
