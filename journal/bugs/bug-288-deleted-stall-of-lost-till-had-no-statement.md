# Bug 288: deleting an empty stall whose till was lost kept no statement (open)

- **Found by** the operator tester, a model.
- **Symptom.** The till was lost before any sale. Staff reopened, then left and deleted the old stall. Every `reissue` with the new stall's statement was refused.
- **Cause.** The fix of bug 268 kept a statement only of a dissolved stall.
- **Failed attempt.** `delete` also kept it if the stall never confirmed the device's leave. A device cannot tell a lost till from one that is out of range and
  still sells, so this caused [bug 293](bug-293-stale-empty-statement-hid-sales.md), which is worse. It is undone.
- **Test.** `leaver_keeps_the_statement_of_an_empty_stall_whose_till_is_lost`, expected to fail.
- **Workaround.** Run `statement` before `delete`.
