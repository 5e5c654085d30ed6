# Bug 2857: a clock step unlinked the retry

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** After a step of 11 minutes, both charges were ordinary.
- **Cause.** The ten minutes ran on the wall clock.
- **Fix.** Either clock suffices.
- **Test.** `step_of_the_customer_clock_…` in `scenarios/orders.rs` of the device simulation.
- **Cost.** A restart begins the ten minutes again for an unanswered purchase.
