# Bug 1170: a small group on shared unicast uses a quarter of its airtime

- **Found by** `events_reach_every_member_over_direct_links`, when other changes redrew its seeded run. Release 0.5.0 has it too. **Still open.**
- **Symptom.** Eight voters on `shared_unicast` at 1 Mbit/s take 2 to 5 s to order some events, at 18% airtime. Nothing is lost.
- **Cause.** With up to eight neighbors, `Unicast::list_turn_receivers` addresses a turn to `Destination::Broadcast`, which the transport copies.
  The link attaches neither a report nor a probe train to a copied frame, so the estimate stays near the initial 250 kbit/s and the period near 0.58 s.
  A gap waits 32 events for coded repair before it is pulled, which is four such periods.
- **Test.** `events_reach_every_member_over_a_shared_unicast_channel`, the second half of that test, is expected to fail.

The test's network on seeds 1 to 24. The latency is each run's highest for the events of seconds 13 to 17.

| Build | Seeds over the 3 s timeout | Seeds over 0.85 airtime | Median latency | Median airtime |
| --- | --- | --- | --- | --- |
| Release 0.5.0 | 2 | 0 | 2.6 s | 0.18 |
| `5d40f260` | 4 | 0 | 3.2 s | 0.18 |
| Pull after one period on `shared_unicast` | 2 | 0 | 2.9 s | 0.18 |
| Address each copy to its neighbor once all voters are in range | 0 | 2 | 0.9 s | 0.72 |

Neither attempt is in the code. The first passes seed 1 but leaves the cause. The second removes the cause, and is the one to continue:
its airtime overshoots, one seed kept the slow estimate for 20 s, and it has not run on whole groups or in the campaign.
