# Bug 150: a backup with a pending join reopened an account that was closed since

- **Found by** the core tester, a model, as a lead. On three processes, a restore from before the join was answered made a member that had left a voter again.
- **Cause.** A stored join was sent whenever the ledger showed the account closed.
- **Fix.** As for bug 148: a join from a backup waits for the account's missed entries, and ends at a later `Join` or `Leave`. A request to join or leave
  also advances the rollback counter, so that an earlier backup does not pass for intact.
- **Test.** `backup_does_not_repeat_a_finished_join`.
- **Cost.** One counter write per request. A backup that holds no ledger cannot date the account's entries, so an earlier `Join` also ends its request. Bug 153 narrows this.
