# Bug 153: a backup without a ledger silently dropped its pending join or leave

- **Found by** a tester of the fix, a model. A member joined or left out of range after a wipe or a delete, and lost its state directory. The leave ended in `voting`, and the join in `left`.
- **Cause.** Such a backup knows no nonce, so it cannot tell whether an entry of the account is earlier or later than its request.
- **First fix, now removed.** Without a rollback counter, only the `Join` with the backup's admission and the entries after it counted as later. That repeated a
  request which a later store had reversed, and still dropped one beside a counter. Applying it there too executed a cancelled leave.
- **Fix.** Each entry counts as later, so an ambiguous request is never repeated. It is reported as `withdrawn_request` in the status while the account
  contradicts it, until the next join or leave. A backup that has a ledger still executes a request that no later entry supersedes.
- **Cost.** After such a restore or move, the user repeats the request.
- **Tests.** `backup_without_a_ledger_reports_the_request_that_it_withdraws_and_executes_a_repetition`, `backup_without_a_ledger_reports_its_leave_beside_a_newer_counter`
  and `backup_without_a_ledger_does_not_execute_a_cancelled_leave`.
