# Bug 912: a returned till's statement omitted the stall that replaced it

- **Found by** the purchase tester, a model, which settled random subsets of the files of a run on real processes.
- **Symptom.** A till was off, and its staff reopened the stall. The till returned in their range, closed its stall and handed in the only statement. `settle`
  omitted the replacement's sales, exited with 0 and called the leftovers final.
- **Cause.** Staff listed no stall in the ledger of a replaced one, because its till is usually lost and the carry requests would never end.
- **Fix.** They list it once they hear a voter of the replaced stall.
- **Test.** `statement_of_a_working_till_lists_the_stall_that_replaced_it`.
- **Limit.** A till that dissolves before it meets those staff again still names no replacement, as in [bug 803](bug-803-later-stall-was-in-no-file.md).
