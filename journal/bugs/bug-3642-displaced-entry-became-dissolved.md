# Bug 3642: a dissolution told the members to settle an expense that was entered again

- **Found by** the client tester, a model, on real processes.
- **Symptom.** An expense was listed as `displaced`, and its author typed it again. After the dissolution the holder listed it as `dissolved`, which means "settle it directly".
- **Cause.** The reason was inferred from the present ledger. A run that is missing from the pool may be displaced, or may have ended with the group. The author's leave had the same effect.
- **Fix.** The pool records that it has dropped a run because that no longer continues its chain, and this reason prevails.
- **Test.** `displaced_expense_keeps_its_reason_after_a_dissolution_or_its_authors_leave`.
