# Bug 153: a backup without a ledger dropped its pending join or leave (partly open)

- **Found by** a tester of the fix, a model. A member joined or left out of range after a wipe or a delete, and lost its state directory. The leave ended in `voting`, and the join in `left`.
- **Cause.** Such a backup knows no nonce, so the fix of bug 150 took all of the account's entries for later ones. No release has the bug.
- **Fix.** If the device has no rollback counter, only the `Join` with the backup's own admission and the entries after it count as later.
- **Tests.** `backup_without_a_ledger_keeps_its_request_despite_earlier_entries`, `backup_without_a_ledger_or_counter_does_not_repeat_a_finished_join`.
- **Cost.** A join to an open account makes no `Join`. So such a backup repeats its request on a new device, even if a later store has reversed it.
- **Open.** The request is still dropped if the counter shows a later store, or if the join reuses the invite or ticket of an earlier one. The entries may then
  be either earlier or later. `backup_without_a_ledger_keeps_its_leave_beside_a_newer_counter` is expected to fail.
- **Attempt.** Applying the fix beside a counter too passed that test. But a backup then no longer respected that a later store had cancelled its leave:
  `backup_without_a_ledger_does_not_execute_a_cancelled_leave` failed. A dropped leave can be repeated, so the attempt was undone.
