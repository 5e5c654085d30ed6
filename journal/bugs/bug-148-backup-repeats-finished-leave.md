# Bug 148: a restored backup repeated a finished leave

- **Found by** the core tester, a model. After a leave, a rejoin and a restore from during the leave, the log had a second `left`.
- **Cause.** Only a ledger that showed the account closed ended a leave, and a checkpoint skipped that state.
- **Same mistake.** A `leave` after a restore from the phase `left` reported success and did nothing, although the lost store had rejoined.
- **Fix.** A restored store records whether its request comes from the backup. Such a leave waits for the account's missed entries, and ends at a later
  `Join` or new request. A leave that is requested after the restore stays pending until a quorum has vouched for the closed account.
- **Tests.** `backup_does_not_repeat_a_finished_leave`, `leave_after_a_restore_follows_the_rejoin_of_the_lost_store`.
- **Cost.** A backup's leave waits while no member holds those entries. Repeating `leave` ends the wait.
- **Not covered.** An old device with its own counter does not count as restored. If it stopped during a leave, it may still repeat it; this was not tried.

**Second fix.** An old device now treats a leave from before its start like a backup's, once a checkpoint shows entries of another store.
`old_device_that_stopped_during_a_leave_does_not_repeat_it_after_a_checkpoint` failed before it. The status reports the leave as withdrawn.
