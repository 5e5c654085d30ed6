# Bug 2628: `join` with a newer code stopped a pending purchase

- **Found by** the second tester of the clients, a model.
- **Symptom.** The purchase was neither sent nor did it lapse.
- **Cause.** A new code drops the exchange, and `open_visit` started none.
- **Fix.** It starts one if anything is pending.
- **Test.** `scan_of_a_later_code_…` in `scenarios/purchases.rs` of the device simulation.
