# Bug 1170: a small group on shared unicast uses a quarter of its airtime

- **Found by** `events_reach_every_member_over_direct_links`, when other changes redrew its seeded run. Release 0.5.0 has it too. **Fixed.**
- **Symptom.** Eight voters on `shared_unicast` at 1 Mbit/s took 2 to 5 s to order some events, at 18% airtime. Nothing is lost.
- **Cause.** With up to eight neighbors, `Unicast::list_turn_receivers` addresses a turn to `Destination::Broadcast`, which the transport copies.
  The link attaches neither a report nor a probe train to a copied frame, so the estimate stays near the initial 250 kbit/s and the period near 0.58 s.
  A gap waits 32 events for coded repair before it is pulled, which is four such periods.
- **Fix.** Once all voters are in range, each copy is addressed to its neighbor.
- **Tests.** `a_small_group_measures_a_shared_unicast_channel` and `events_reach_every_member_over_a_shared_unicast_channel`.

The test's network on seeds 1 to 24. The latency is each run's highest for the events of seconds 13 to 17.

| Build | Seeds over the 3 s timeout | Seeds over 0.85 airtime | Median latency | Median airtime |
| --- | --- | --- | --- | --- |
| Release 0.5.0 | 2 | 0 | 2.6 s | 0.18 |
| `5d40f260` | 4 | 0 | 3.2 s | 0.18 |
| Pull after one period on `shared_unicast` | 2 | 0 | 2.9 s | 0.18 |
| Address each copy to its neighbor once all voters are in range | 0 | 2 | 0.9 s | 0.72 |

The third row leaves the cause, and the fourth is the fix. When it landed, one of the 24 seeds had an airtime of 0.89, because a node's estimate of this medium is imprecise.

Whole groups in the simulator, with 8 transfers/s for 25 s and one joiner, on seeds 1 to 6. All runs converged.

| Members, bitrate | p50 before, s | p50 after, s | p99 before, s | p99 after, s |
| --- | --- | --- | --- | --- |
| 8, 6 Mbit/s | 2.0 to 3.1 | 0.27 to 0.31 | 4.5 to 8.1 | 2.0 to 5.0 |
| 8, 1 Mbit/s | 2.2 to 3.2 | 0.68 to 0.81 | 5.9 to 9.4 | 2.6 to 5.7 |
| 5, 250 kbit/s | 0.90 to 1.10 | 1.00 to 1.27 | 2.2 to 4.6 | 2.9 to 5.9 |

The last row is the cost: where the initial estimate is right, reports and probes only add airtime.
