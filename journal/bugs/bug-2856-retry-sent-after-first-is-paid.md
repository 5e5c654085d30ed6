# Bug 2856: a signed retry was sent after the first attempt was paid

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** The phone held the first receipt, and still sent the retry.
- **Cause.** Only unsigned retries were stopped.
- **Fix.** Every attempt of a paid order is withheld.
- **Test.** `signed_retry_is_withheld_…` in `scenarios/orders.rs` of the device simulation.
