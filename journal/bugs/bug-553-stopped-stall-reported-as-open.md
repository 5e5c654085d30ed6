# Bug 553: a stall that took no payments was reported as open

- **Found by** the clients tester, a model.
- **Symptom.** Status 0 and "is open" from a repeated `stall reopen` whose replacement was restored or dissolved, and from `stall open` on a sleeping till.
- **Cause.** The check of bug 540 ran only in `open_stall`, and covered only the store.
- **Fix.** Both commands share the check, which also refuses a sleeping device and a missing quorum. `reopen_stall` follows the replacements to the latest,
  and replaces that one if it has ended, as `open_stall` does.
- **Cost.** With four or more staff, `stall open` fails after a restart until the till has caught up with a quorum.
- **Tests.** `repeated_reopening_returns_no_restored_or_dissolved_replacement`, `stall_of_a_sleeping_till_is_not_reported_as_open`,
  `stall_without_a_quorum_is_not_reported_as_open`.
