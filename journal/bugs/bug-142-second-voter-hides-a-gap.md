# Bug 142: the second voter hid a gap from a sleep or a promotion

- **Found by** the core tester, a model.
- **Symptom.** The second voter showed `voting` for 2 to 4 s without the log, after a sleep or after it had been a customer. Wiping the founder then lost up to 1,145 final entries.
- **Cause.** As in bug 140, only gaps before the log's length at the process's start counted.
- **Fix.** Among up to three voters, every gap of the two oldest counts. A limit of nine caused [bug 463](bug-463-wake-waits-for-backfill.md).
- **Cost.** They show `catching_up` after a wake until backfill ends. They vote and pay meanwhile.
- **Test.** `second_voter_waits_for_the_records_that_it_missed_while_asleep`.
- **Open.** With four or more voters, a voter shows `voting` after a wake while it lacks records. `wake` waits for that phase, so showing `catching_up` would bring back bug 463.
  `second_of_four_voters_shows_voting_only_with_a_complete_log` is expected to fail. A fix must give `wake` another condition, and change the test of bug 463 to use it.
