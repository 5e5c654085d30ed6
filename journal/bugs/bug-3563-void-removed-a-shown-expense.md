# Bug 3563: a `Void` removed a shown expense from its holder's debts

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ben restored a backup that held an expense without a nonce, and his store voided it. Ann had counted it, and her `debts` then neither counted nor listed it.
- **Cause.** Any record with its tag counted as the entry's result, and a `Void` shows neither its amount nor its memo.
- **Fix.** The [known entry](../shown-entries.md) stays, with the reason of the `Void`.
- **Test.** `holder_lists_the_expense_that_its_restored_author_has_voided`.
- **Remainder.** Until the order decided, Ben's `debts` listed the request as `store_restored` while Ann's counted it, and either could become final.
- **Its cause.** A restored store refuses each request without a nonce, because the lost store may have withdrawn it. The refused request also kept the returned entry from being signed again.
- **Later fix.** A returned entry shows that the lost store signed the request, so it lifts the refusal, unless the state directory has the tag as withdrawn. Both chains then hold the entry.
  Until an entry of the restored store is ordered, its view lists the request as `not_caught_up`, and not as ended. The tests are in `restored_requests.rs`.
- **Not chosen.** Never refusing an expense would execute one that was withdrawn after a leave, on a new device, which has no withdrawn tags.
- **Limit.** A holder that returns only after the quorum has ordered the restored store's entry lists the expense, as in [bug 2890](bug-2890-leave-dropped-returned-expenses.md). Both phones then agree.
