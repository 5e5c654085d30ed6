# Bug 2920: a `repay --id` of 0.5.0 conflicted or counted twice after the upgrade

- **Found by** the tester of the later fixes to kitties, a model, on real processes.
- **Symptom.** After a restore, 40.00 was owed instead of 20.00.
- **Cause.** The fix of bug 2835 added a default memo, which is part of the request's tag.
- **Fix.** That default is removed, so bug 2835 is open for the command line.
- **Test.** `repayment_without_a_memo_is_the_request_of_release_0_5`.
