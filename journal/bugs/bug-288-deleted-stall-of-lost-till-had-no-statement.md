# Bug 288: deleting an empty stall whose till was lost kept no statement

- **Found by** the operator tester, a model.
- **Symptom.** The till was lost before any sale. Staff reopened, then left and deleted the old stall. Every `reissue` with the new stall's statement was refused.
- **Cause.** The fix of bug 268 kept a statement only of a dissolved stall.
- **Failed attempt.** `delete` also kept it if the stall never confirmed the device's leave. A device cannot tell a lost till from one that is out of range and
  still sells, so this caused [bug 293](bug-293-stale-empty-statement-hid-sales.md), which is worse. It is undone.
- **Fix.** In 0.5.0 the device keeps the stall's genesis record, and still no statement. `--lost-stall` accepts a stall with no file, and the decision is
  recorded. The default refusal is right, because nobody can know that a lost till sold nothing. See [final statements](../final-statements.md).
- **Tests.** `leaver_keeps_the_record_but_no_empty_statement_of_a_stall_that_may_still_sell`, `lost_stall_needs_no_file` and
  `lost_stall_without_a_file_is_accepted_once_for_all_later_commands`.
