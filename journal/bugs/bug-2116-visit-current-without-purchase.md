# Bug 2116: a visit read as current without its final purchase

- **Found by** the tester of the interfaces, a model.
- **Symptom.** A barrier passed while a paid purchase was unanswered.
- **Cause.** `is_current` considered only refunds.
- **Fix.** It is false while a request is unanswered, and a barrier waits for that.
- **Test.** `visit_with_an_unanswered_purchase_…` in `scenarios/purchases.rs` of the device simulation.
