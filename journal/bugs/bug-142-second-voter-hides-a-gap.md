# Bug 142: the second voter hid a gap from a sleep or a promotion

- **Found by** the core tester, a model.
- **Symptom.** The second voter showed `voting` for 2 to 4 s without the log, after a sleep or after it had been a customer. Wiping the founder then lost up to 1,145 final entries.
- **Cause.** As in bug 140, only gaps before the log's length at the process's start counted.
- **Fix.** Every gap of the two oldest voters counts. `wake` waits until the node is current and a voter, not for the phase, which keeps
  [bug 463](bug-463-wake-waits-for-backfill.md) fixed. `Status.is_restoring_log` shows the missing copy in any phase, `asleep` included.
- **Cost.** They show `catching_up` after a wake until backfill ends. They vote and pay meanwhile.
- **Tests.** `second_voter_waits_for_the_records_that_it_missed_while_asleep`, `second_of_four_voters_shows_voting_only_with_a_complete_log` and
  `status_of_a_sleeping_voter_shows_that_its_copy_is_missing`.
