# Bug 2114: a refused ledger code broke `top-up` and `wake`

- **Found by** the stall tester, a model.
- **Symptom.** Both failed with the fault of the refused join.
- **Cause.** That join's store took the calls.
- **Fix.** The visit answers for such a store, and takes the payments of any store that has ended.
- **Test.** `refused_join_leaves_the_visit_usable` in `scenarios/purchases.rs` of the device simulation.
