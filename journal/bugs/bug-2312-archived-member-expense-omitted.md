# Bug 2312: `debts` and `continue` omitted an expense with an archived member

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** The author's own view lacked it, and was not provisional.
- **Cause.** The provisional view skipped each request that could not be prepared.
- **Fix.** It revives archived accounts in its copy of the ledger, and lists a request whose account it lacks.
- **Test.** `expense_with_an_archived_member_counts_without_a_quorum`.
- **Cost.** Other phones still get it only from the continuation.
