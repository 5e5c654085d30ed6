# Bug 504: `spendable` ignored a pending payment during a catch-up

- **Found by** the clients tester, a model.
- **Symptom.** With 60.00 pending, 300.00 of 300.00 was spendable.
- **Cause.** The pending entries started at the ledger's nonce, which a checkpoint had advanced, while the balance was the older
  reported one.
- **Fix.** The nonce is reported together with the balance, and the pending entries start there.
- **Test.** `spendable_counts_a_payment_exactly_once_at_every_step_of_a_catch_up`.
