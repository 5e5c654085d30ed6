# Bug 3464: the balance of a restored member ignored the payment that it had got back

- **Found by** the client tester, a model, on real processes.
- **Symptom.** `debts` counted a held payment of 150.00, and `balance` showed it as spendable.
- **Cause.** The balance summed only the outbox, and the payment entered that only with a quorum.
- **Fix.** The store signs it again during the stall (bug 3223), and until then the balance adds its debit. `pending` still lacks it, because its id was lost with the store.
- **Test.** `restored_author_cannot_spend_what_its_held_payment_takes`.
