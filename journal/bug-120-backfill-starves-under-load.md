# Bug 120: backfill falls behind at peak load (open)

- **Found by** the six-hour simulation of release 0.1, after which no member held the whole log.
- **Symptom.** With 80 members, 150 transfers/s and a tenth asleep for 15 s on average, the median voter lacked 2,644 entries after
  300 s and 5,185 after 480 s. 10 voters still held the whole log. Reads across the gaps fail, and no entry is lost.
- **Cause.** Every record is missed by some sleeper, so backfill must carry at least the group's 150 records/s. It has about 1% of the
  channel, and the group runs one query at a time, with seconds between them.
- **Failed attempt.** Four times the guaranteed airtime left a median of 1,748 after 300 s, and 26 complete logs instead of 20 (one seed).
  The gaps still grew, so the guess that airtime alone is the limit was wrong. The change was dropped.
- **Not tried.** Concurrent queries, or one stream that repeats the recent log for all sleepers. Either takes airtime from ordering.
- **Test.** `backfill_keeps_up_with_sleeping_members_at_peak_load` is expected to fail. Its 30 members lacked 52,715 entries in all after
  90 s, and 110,429 after 180 s.

## After restores in a large group (fixed)

Once a restored member waited for its backfill ([bug 124](bug-124-consecutive-restores-lose-records.md)), the scenario `crashes` did not converge in its 60 s on 3 of 3 seeds, and a campaign
run of 56 members took 124 s. The idle channel carried a page every 5 s, although one takes 0.3 s.

| Change, each added to those above it | Time to converge in `crashes`, by seed |
| --- | --- |
| The wait after an overheard query ends with its answer; the asker goes on for 4 s; `RosterChanges` are overheard | 57 s, 60 s |
| A member that overheard a page expects the next, in case it loses that request | 57 s, 52 s, over 60 s |
| A restored member asks first; an answered query is not followed again | 21 s, 26 s, 23 s |

The wrong guess was that throughput alone was short. Dozens of gaps of a few records went first, one contention each. And a page
that ended just before a member's gap still seemed useful, so members kept requesting it from each other.

**Cost.** Other members' backfill waits behind a restored one's. **Test.** Seed 2 of `random_faults_of_24_to_80_honest_members_on_the_default_radio_converge`.
