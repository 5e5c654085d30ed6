# Bug 3600: `retire-device` during other voters' sleeps or leaves stopped the group for good

- **Found by** the tester of the core, a model, on real processes.
- **Symptom.** Of seven voters, three sleep and two retire 0.1 to 0.4 s later. Both succeed, the roster shrinks to four, and nothing can replace two of those.
- **Cause.** The check of [bug 3302](bug-3302-retirement-during-a-roster-change.md) knew only the present and the pending roster. A voter with a deferred or unordered notice counted as available, and the
  retired voters' last events then counted as heard since that notice.
- **Fix.** A voter does not count while the node knows a `Suspend`, `Leave` or `Resume` of it that has yet to change the roster, ordered or not.
- **Limit.** A notice that the node has not received can still be ordered before its last event. The roster shrinks only if that event follows it by two blocks, which was not seen.
- **Test.** `group_recovers_if_two_voters_retire_while_three_go_to_sleep`. The tester's script stopped 6 of 6 groups, and now 0 of 24.
- **Cost.** Such a retirement waits for the roster change, and the second of two is then refused.
