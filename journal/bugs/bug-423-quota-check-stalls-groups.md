# Bug 423: above 80% of the quota, all groups stopped every 30 s

- **Found by** the storage tester, a model.
- **Symptom.** With 30 dissolved groups and 10 ms per sync, payments in the active group paused for 6 s at each quota check.
- **Cause.** Each check compacted every finished store again, on the thread that runs all timers.
- **Fix.** A store records the log length at which a discard finished, and repeats none until the log grows. The periodic check runs on
  its own thread, and the other threads skip a group during its compaction.
- **Rejected.** Skipping every store that is marked as discarded: that mark is set first, so an interrupted discard would never finish.
- **Test.** `quota_compacts_a_finished_group_only_once`.
