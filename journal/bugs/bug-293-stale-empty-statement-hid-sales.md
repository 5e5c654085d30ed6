# Bug 293: an empty statement after an unconfirmed leave hid a stall's sales

- **Found by** a tester of the fix, a model. It was in no release.
- **Symptom.** Staff went out of range before the first sale, then ran `leave`, `delete` and `ticket evidence`. Without the till's statement, `settle` paid 0 of
  40.00 with status 0, and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** The fix of [bug 288](bug-288-deleted-stall-of-lost-till-had-no-statement.md) treated every unconfirmed leave as the loss of the till.
- **Fix.** That fix is undone: `delete` keeps a statement only of a dissolved stall.
- **Test.** `leaver_keeps_no_empty_statement_of_a_stall_that_may_still_sell`.
- **Cost.** Bug 288 is open again. It causes a refusal, and no wrong amount.
