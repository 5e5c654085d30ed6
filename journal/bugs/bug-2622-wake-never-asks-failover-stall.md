# Bug 2622: `wake` never asked the stall to which a purchase had moved

- **Found by** the second tester of the clients, a model.
- **Symptom.** The purchase stayed unanswered in range, and `wake` reported all results.
- **Cause.** A refresh and `is_current` covered one stall.
- **Fix.** Both include the moved purchase.
- **Test.** `wake_at_the_scanned_stall_…` in `scenarios/purchases.rs` of the device simulation.
