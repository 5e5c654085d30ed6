# Bug 2117: an unanswered order hid a paid one from the export

- **Found by** the tester of the interfaces, a model.
- **Symptom.** `export` succeeded without a paid purchase.
- **Cause.** An ascending read stops at an unanswered request for the sake of streams, and the export took that for the end.
- **Fix.** The export and `submitted-entries` do not stop there. Failing was rejected, because a lost till would prevent the export for good.
- **Test.** `visit_with_an_unanswered_purchase_…` in `scenarios/purchases.rs` of the device simulation.
