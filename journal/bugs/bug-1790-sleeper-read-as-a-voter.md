# Bug 1790: a successful `sleep` in a large group said that the device was still a voter

- **Found by** a tester, a model, on real processes.
- **Symptom.** With 11 or more voters, each `huddle sleep` exited with 4 and called the device a voter, although the group had suspended it.
- **Cause.** The node falls asleep in the step in which its ledger drops it, and a sleeping node publishes no state. Its status so kept the previous roster.
- **Fix.** A node that has caught up records its ledger's roster as it falls asleep, and the status shows that until a later one is published. Nothing that it sends changes.
- **Not chosen.** A commit before the sleep would publish the members and the log's head too, but changes when the last frames leave, and so every seeded run with a sleeper.
  Those two stay at the earlier prefix, which is marked as not current. So does the roster after a restart during the sleep.
- **Test.** `status_lists_a_sleeper_as_a_voter_only_if_the_group_has_retained_it`.
