# Bug 112: a restart lost backfilled entries

- **Found by** the membership tester, a model.
- **Symptom.** Two members of a dissolved group showed 145 entries, and 21 and 0 after a restart.
- **Cause.** Backfill wrote to the store and requested no commit, and reads saw uncommitted rows. A dissolved group never commits
  for another reason.
- **Fix.** Each answer requests a commit. Reads and the status use the gaps as of the last finished commit. That costs up to one
  sync per answer.
- **Tests.** `backfill_of_a_dissolved_group_is_durable_when_it_is_shown` and
  `reads_skip_nothing_and_survive_restarts_at_random_moments_of_catch_ups`.
