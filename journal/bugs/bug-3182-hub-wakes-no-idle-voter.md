# Bug 3182: a hub did not tell idle voters that the group was busy again

- **Found by** a model, in traces of the slow runs that remained after [bugs 3180 and 3181](bug-3180-renewal-floods-a-shared-channel.md).
- **Symptom.** Among 10 or more voters on `shared_unicast`, a payment after a pause took up to 16 s, and present voters were suspended. About one group of 12 in a hundred had not formed after 180 s.
- **Cause.** Turns go only to the hub, the hub's went to nobody, and an idle voter stops pulling. It learned of new events only from a periodic summary.
- **Fix.** The hub copies its turns to the voters that have sent it nothing for two periods.
- **Test.** `hub_notifies_idle_voters_of_a_payment`.
- **Cost.** One copy of each of the hub's turns for an absent voter, until that is suspended.
- **Open.** In the one renewal that did not converge, five requests of a wiped
  member's backfill in a row brought nothing, and their interval had grown to 16 s.

| 12 members | Before | After |
| --- | --- | --- |
| 0.1 transfers/s, seeds 1 to 6: slowest payment of a run | 12.3 to 16.4 s | 4.0 to 5.3 s |
| The same runs: suspensions of present voters | 23 | 6 |
| 4 wiped, seeds 0 to 95: median and longest stall | 19 s, 31 s | 15 s, 28 s |
| The same runs: not formed, not converged | 1, 0 | 0, 1 |

## Suspensions of present voters

| Traced cause | Fix |
| --- | --- |
| A lost turn hid its voter's later events. Pulls repeat only the last one, and the hub asked one voter per round trip, so one gap lasted 2.3 s. | The hub's answer to a pull asks for the events of that voter that it lacks. |
| The other voters reported a voter after 720 ms, although its events reach them over two lossy hops and a poll. | That timeout is 2.9 s for a voter whose turns a node does not receive. It also applies in a mesh and over several hops. |
| A server with nothing new does not answer. As the group fell idle, voters gave up the hub for that reason, and then woke late behind another voter. | Only the pulls of a node that waits or lacks events count as unanswered. |

| 12 members, 0.1 transfers/s for 90 s, simulated | Suspensions | Median p50 | Median airtime |
| --- | --- | --- | --- |
| `da87f10c` | 29 in 32 runs | 2.6 s | 27% |
| Only the hub's request | 11 in 32 | 2.4 s | 25% |
| Only the longer timeout | 13 in 32 | 2.5 s | 24% |
| Both | 5 in 32 | 2.5 s | 24% |
| All three, and the tracker of [bug 1176](bug-1176-joiners-slow-a-shared-unicast-channel.md). Kept. | 3 in 64 | 2.1 s | 16% |
| Failed: 3 s of wall time since the voter was heard, instead of rounds. After an idle period that holds for every voter. | 22 in 32 | 2.5 s | 27% |

- **Cost.** Where most voters do not hear each other, one that vanishes is reported after 12 rounds instead of 3, or falls to the rule *Unordered*, which needs 4 s and 8 blocks.
- **Gain elsewhere.** `mesh` holds on three seeds. It had missed its formation time on one and suspended a present voter on another.
- **Open.** The three remaining suspensions were not traced.
- **Tests.** `present_voters_behind_a_hub_are_seldom_suspended` allows 7 in 32 runs. `no_present_voter_behind_a_hub_is_suspended` runs up to 160 seeds, and is expected to fail.
- **A mistake.** The longer timeout at first also applied on one broadcast hop, to a voter whose turns a node had not read. Seed 10 of `newcomers_catch_up_among_forgers_withholders_and_flooders` then missed its limit.
