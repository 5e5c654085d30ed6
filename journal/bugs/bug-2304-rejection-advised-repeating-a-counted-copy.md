# Bug 2304: a rejection advised repeating an expense whose copy counted

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** `wait` exited with 3 and said to repeat the split. Ben did, and was owed 130.00 instead of 80.00.
- **Cause.** The result knew nothing of copies, and the warning of a retyped amount read only pending entries.
- **Fix.** A copy names its original's submission id. `wait` and the wallet say that it counts, the exit status is 0, and the warning covers counted copies.
- **Test.** `rejected_payment_whose_copy_counts_is_reported_as_counted`.
- **Cost.** One read of the debts per rejection in a kitty.
