# Bug 2624: a top-up was final at a closed stall

- **Found by** the second tester of the clients, a model.
- **Symptom.** It was `applied` and spendable after the dissolution.
- **Cause.** The answer about a source does not say whether the stall is open.
- **Fix.** A new top-up is asked about only after an `Open`, which costs one round trip, and fails as `dissolved`.
- **Test.** `top_up_is_refused_at_a_closed_stall` in `scenarios/purchases.rs` of the device simulation.
