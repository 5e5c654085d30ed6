# Bug 120: backfill falls behind at peak load (partly fixed)

- **Found by** the six-hour simulation of release 0.1, after which no member held the whole log.
- **Symptom.** With 80 members, 150 transfers/s and a tenth asleep for 15 s on average, the median voter lacked 2,644 entries after
  300 s and 5,185 after 480 s. 10 voters still held the whole log. Reads across the gaps fail, and no entry is lost.
- **Cause.** Every record is missed by some sleeper, so backfill must carry at least the group's 150 records/s. It had about 1% of the
  channel, and the group ran one query at a time, with seconds between them.
- **Failed attempt.** Four times the guaranteed airtime left a median of 1,748 after 300 s, and 26 complete logs instead of 20 (one seed).
  The gaps still grew, so the guess that airtime alone is the limit was wrong. The change was dropped.
- **Second cause.** A trace showed that transfers overlapped, and a member followed only one of them, and only if it had heard the request.
  So most members that lacked a page did not take it.
- **Fix.** A page names its tree length, and a member with gaps decodes every page that it overhears. On one broadcast hop, backfill borrows up to
  12% of the channel. One query spans nearby gaps, another member's page no longer moves the cursor past the oldest gap, and lacking much
  delays a member less than the random part of the contention does.

| Simulation at 150 transfers/s, seed 1 | Missing entries before | After |
| --- | --- | --- |
| 30 members, a fifth asleep for 10 s on average, at 180 s | 105,242 | 30,389, and 42,286 at 360 s |
| 80 members, a tenth asleep for 15 s on average, at 240 s | 178,758, with 32 whole logs | 51,947, with 59 whole logs |

- **Variants.** An unconditional 12% took the 30 members' channel to 87%, and their p99 latency from 2.8 s to 4.2 s. Borrowing only up to 80% of the
  channel left the 80 members' gaps growing, on seed 2.
- **Cost.** `peak`, seed 7101: p50 670 to 687 ms, p99 935 to 932 ms, longest stall 0.9 to 2.0 s. Wire version 5 changes.
  The 80 members' p99 was 1.5 s over 240 s before, and 1.9 s over 360 s after.
- **Tests.** `backfill_keeps_up_with_sleeping_members_at_peak_load`, `member_saves_overheard_pages_whose_requests_it_missed`.
  `spare_blob_yields_to_gossip` asserted the former 1%, and now bounds the transfer on both sides of 12%.
- **Open.** The 80 members' gaps still grew, to 100,041 entries at 360 s, which includes newcomers.
  In both simulations a voter still had a gap that was over 200 s old. Such members probably sleep again before their queries are through, and
  roster changes go before pages. Unicast and relayed groups keep the former airtime, and `six_hours` was not run again.
  `every_gap_closes_within_90_s_at_peak_load` is expected to fail.

## The 30 members keep up on only half of the seeds

`backfill_keeps_up_with_sleeping_members_at_peak_load` allows 1.5 times as many missing entries at 180 s as at 90 s. It ran only seed 1, which failed during the work on format version 5.

| Build, seeds 1 to 8 | Seeds above 1.5 | Ratio on seeds 1, 2 and 4 | Mean of the missing entries, sampled every 30 s |
| --- | --- | --- | --- |
| Release 0.4.1 | 4 | 0.91, 0.88, 3.26 | 22,000 |
| Version 5 without the fixes of bugs 142 and 872 | 5 | 1.50, 0.99, 3.13 | 16,300 |
| Version 5 | 5 | 1.64, 0.60, 2.82 | 18,100 |

So the weakness is old. The test keeps its limit on seed 2, and `backfill_keeps_up_at_peak_load_on_every_seed` runs seeds 1 and 4.
Both passed at `5d40f260` by chance, as the next table shows.
The two oldest voters now ask first for any gap. That may cost the others the 11% between the last two rows; eight seeds do not show it reliably.

| Build, seeds 1 to 13 | Seeds above 1.5 | Mean of the missing entries at 90 s | At 180 s | Maximum at 180 s |
| --- | --- | --- | --- | --- |
| `b916d4b0` | 6 | 19,400 | 25,100 | 56,538 |
| `587d5a7d` | 8, with seeds 1 and 4 | 23,600 | 32,300 | 68,186 |

The later build lacks more entries on 8 of the 13 seeds, and a quarter more on average. That may be a regression; no cause was traced.
`backfill_keeps_up_at_peak_load_on_every_seed` is expected to fail. It still requires that the members lack at most a tenth of the log on average, which is about
83,000 entries. They lacked 105,242 before the fix.

The passing test now runs seeds 1 to 8. Each must keep the bound of a tenth, and seed 2 and one other the ratio of 1.5. Four do, as do 6 of seeds 1 to 12, which lacked at most 31,751 entries.
With those odds, a higher count would fail after many changes that only redraw the runs.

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

## Failed: the oldest gap first

The member with the oldest gap won the contention, and each query started at its first gap. The guess was that random order sends recent gaps once per sleeper.
These are the test's 30 members over 180 s. A sample counts only the members that are awake and level, so it is lower than the test's figure.

| Seed | Most missing entries: random order | Oldest first | Oldest gap: random order | Oldest first |
| --- | --- | --- | --- | --- |
| 4 | 25,063 | 20,018, up to 162 s | 67 s | 69 s |
| 1 | Not run | 12,608 | Not run | 55 s |

That is no gain, so it is not in the code. On both seeds the missing entries follow the number of sleepers and vary fivefold within 20 s. So the ratio of two samples, which the tests
bound by 1.5, can fail although backfill keeps up. `six_hours` was not run.
