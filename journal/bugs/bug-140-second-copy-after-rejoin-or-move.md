# Bug 140: one restore still lost the log while no member showed `catching_up`

- **Found by** a tester of the fix of bug 127, a model.
- **Symptom.** The second voter showed `voting` or `dissolved` without the log after a rejoin in the same process, a move to a new device, or a join just before a dissolution.
- **Cause.** The log's length at the first join still bounded the gaps that count, and in a dissolved group only a restored store waited.
- **Fix.** A closed account forgets that length, and the two oldest voters wait in a dissolved group too.
- **Tests.** `second_voter_waits_for_the_log_again_after_a_rejoin` and `second_voter_waits_for_the_log_of_a_dissolved_group`.
- **Large rosters.** At first nobody waited above nine voters, because at peak load that might not end. The two oldest now wait there too, but only
  for the records before their start. `one_of_many_simultaneous_joiners_waits_for_the_log` shows it.
