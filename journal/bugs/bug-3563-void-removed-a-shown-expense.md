# Bug 3563: a `Void` removed a shown expense from its holder's debts

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ben restored a backup that held an expense without a nonce, and his store voided it. Ann had counted it, and her `debts` then neither counted nor listed it.
- **Cause.** Any record with its tag counted as the entry's result, and a `Void` shows neither its amount nor its memo.
- **Fix.** The [known entry](../shown-entries.md) stays, with the reason of the `Void`.
- **Test.** `holder_lists_the_expense_that_its_restored_author_has_voided`.
- **Limit.** Until the order decides, Ben's `debts` lists the request as `store_restored` while Ann's counts it, and either can become final.
