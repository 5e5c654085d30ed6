# Bug 288: deleting an empty stall whose till was lost kept no statement

- **Found by** the operator tester, a model.
- **Symptom.** The till was lost before any sale. Staff reopened, then left and deleted the old stall. Every `reissue` with the new stall's statement was refused.
- **Cause.** The fix of bug 268 kept a statement only of a dissolved stall.
- **Fix.** `delete` also keeps it if the stall never confirmed the device's leave.
- **Test.** `leaver_keeps_the_statement_of_an_empty_stall_only_if_the_till_is_lost`.
- **Rejected.** Keeping it after a confirmed leave, or from an unchecked backup. That stall may have later sales, and an empty statement would hide that the
  right one is missing.
- **Cost.** A device cannot tell a lost till from one that is out of range. The statement is the one that `statement` would have saved, and `settle` reports its
  stall as not closed.
