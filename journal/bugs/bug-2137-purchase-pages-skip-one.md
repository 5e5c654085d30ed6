# Bug 2137: pages of purchases skipped one after a merge

- **Found by** the tester of suspected causes, a model.
- **Symptom.** Pages of one purchase omitted one of three.
- **Cause.** The cursor was the sequence number, which two devices assign alike.
- **Fix.** The cursor also counts the purchases of equal sequence.
- **Test.** `pages_of_purchases_skip_none_…` in `scenarios/purchases.rs` of the device simulation.
