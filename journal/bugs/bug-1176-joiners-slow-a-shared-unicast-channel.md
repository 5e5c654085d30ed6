# Bug 1176: joiners overload a slow shared unicast channel

- **Found by** a test of one seed, when other changes redrew it. **The regression since release 0.5.0 is fixed, and a few seeds are still slow.**
- **Symptom.** Four members join twelve under load on `shared_unicast` at 250 kbit/s. On some seeds they still do not vote at the end of the drain, and a joiner's payments can be pending then. No run had a violation.
- **First cause, fixed.** Members hear only the hub, and the period is 3 s. So an ordinary wait of 2 s passed for a missing quorum, and each summary of pending entries took a copy per neighbor.
  On this medium a stall must now last eight more periods. That fixed `a_renewal_of_many_voters_ends_within_its_stated_time`. After a real partition, pending entries are shared that much later.
- **Second cause, fixed, on every medium.** `watch_for_branches` inferred that a voter was removed if the roster was shorter than `next_voter_id`. Since the fix of bug 317, ids have random tags and are not consecutive,
  so groups that never lost a voter flooded a `Rosters` announcement at each checkpoint, and from each voter during a stall. The ledger's state now records the fact (`only_a_removal_sets_has_removed_voter`).
- **Wrong guess.** Pings. Disabling `ping_distant_voters` on this medium changed no run.

| Build | Not converged, of seeds 1 to 16 | Median p50 | Median p50 without joiners, seeds 1 to 8 |
| --- | --- | --- | --- |
| Release 0.5.0 | 0 | 19 s | 6.7 s |
| `5d40f260` | 6 | 31 s | 11.2 s |
| With the first fix | 4 | 28 s | 8.7 s |
| Also without announcements up to epoch 1 | 3 | 19 s | 7.8 s |
| With both fixes | 4 | 21 s | |

## Traced causes

| Cause | Fix |
| --- | --- |
| The regression. A joiner behind a hub never hears a quorum directly, so it waited for its `Join` to be ordered before it signed a `Resume`. On seed 5 that took 29 s. The probe had then timed out, and a `Barrier` took another 18 s. | The timeout is at least 10 periods. For a large roster it is enough that a quorum's events descend from the one that carries the probe. |
| The hub gets one sender's share of a saturated channel, and does not see its own queue. Each pull asked for the queued events again. On seed 2 each event went to each member 2.8 to 3.8 times, and the joiners waited 39 to 64 s for a checkpoint. | While most pulls ask for an overdue answer, a server repeats an event only if a later frame has arrived (`answer_tracker.rs`). That seed then had 1.4 to 1.8 copies under load. |
| A joiner without a ledger sent each carry request to all 15 neighbors. Messages took a sixth of the channel on seed 2. | It sends the request to one voter. |

| Build, simulated | Not converged 60 s after the load | p99: median and worst run |
| --- | --- | --- |
| Release 0.5.0 | 5 of 32 | 29 s, 53 s |
| `da87f10c` | 14 of 32 | 27 s, 43 s |
| Only the longer timeout | 7 of 32 | 28 s, 43 s |
| Only the descendants | 15 of 32 | 27 s, 43 s |
| Both | 3 of 32 | 28 s, 43 s |
| Also the tracker, and the fixes of [bug 3182](bug-3182-hub-wakes-no-idle-voter.md) | 8 of 48 | 24 s, 33 s |
| Also requests to one voter. Kept. | 4 of 48 | 24 s, 33 s |

Many runs converge close to the limit, so counts that differ by a few are within chance.

| Failed attempt | Result |
| --- | --- |
| The server always waits for a later frame's arrival | 9 of 32. In an idle group at 1 Mbit/s the median payment took 2.9 s instead of 2.4. |
| It waits once 45% of the pulls are overdue, instead of 55% | 5 of 32 either way, and a worst p99 of 43 s instead of 33 |
| A period that is a fifth shorter, since fewer copies are sent | 7 of 48 |
| Pulls to the hub do not repeat their sender's last event | 14 of 32, against 4 |

- **Cost.** A member that keeps pulling what it was sent can put a server into the waiting state, at the cost of the first row above. In a group with a period above 1 s, a probe stays valid for longer.
- **Open.** On seed 7 the members estimated 20 kB/s instead of 31, and the load's long events kept the period at 8 to 10 s. The channel was two-thirds idle while the `Resume` entries and their checkpoint took 45 s.
- **Tests.** `joiners_of_a_slow_shared_channel_vote_within_60_s_on_most_seeds` allows 14 of 64 seeds. `joiners_of_a_slow_shared_channel_vote_within_60_s` allows none, and is expected to fail.
  A run that has not converged after 180 s fails both.
