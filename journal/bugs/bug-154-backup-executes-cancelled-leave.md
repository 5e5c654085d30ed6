# Bug 154: a backup executed a leave that a later `join` had cancelled

- **Found by** a tester of the fix, a model. A staff device asked to leave out of range, was backed up, and joined again. After a restore it left.
- **Cause.** Cancelling an unsigned leave left no trace in the account's history. An ordinary `Barrier` is none, because a leaving store signs those too.
- **Fix.** Such a join signs a `Barrier` with a salt of zeros, which ends the leave of any earlier backup.
- **Test.** `backup_does_not_execute_a_cancelled_leave`.
- **Cost.** One entry per cancelled leave.
- **Not covered.** A cancellation that never reached the group, or that was made on an unverified store or for an archived account, leaves no entry.
