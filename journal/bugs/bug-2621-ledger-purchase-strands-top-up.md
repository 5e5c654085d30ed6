# Bug 2621: one purchase with the ledger code stranded a top-up

- **Found by** the second tester of the clients, a model.
- **Symptom.** The rest of a top-up was neither shown nor spent.
- **Cause.** Once the device had an account, that took every purchase.
- **Fix.** A purchase with the plain code uses the visit if its top-ups cover it.
- **Test.** `top_up_of_the_visit_pays_…` in `scenarios/purchases.rs` of the device simulation.
