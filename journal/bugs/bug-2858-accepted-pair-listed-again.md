# Bug 2858: an accepted pair was listed again after a close

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** The other sale was listed once the accepted one's stall had closed.
- **Cause.** The acceptance belonged to one position.
- **Fix.** An accepted retry is an order of its own.
- **Test.** `accepted_retry_ends_the_pair_…` in `scenarios/orders.rs` of the device simulation.
