# Bug 2623: a top-up that an account had spent was confirmed again

- **Found by** the second tester of the clients, a model.
- **Symptom.** It showed as spendable, and each purchase from it was rejected.
- **Cause.** The stall answered from its sales index alone.
- **Fix.** It reports a top-up that an account was credited with as drawn beyond any value, and the device fails it as `deposit_used`. For an archived account, the first rejection removes it from the balance.
- **Test.** `top_up_that_an_account_was_credited_with_…` in `scenarios/purchases.rs` of the device simulation.
