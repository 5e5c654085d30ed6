# The transport's queue, blocking pulls and answers by requester

All figures are simulated, from single short runs on a busy machine. Runs of one scenario differ by 30% or more between builds, so only larger differences count.

## Problem

With a third of 80 voters cheating, payments took 76 to 221 s and some runs never converged (bugs [1594](bugs/bug-1594-floods-delay-payments-for-minutes.md),
[426](bugs/bug-426-cheats-block-catch-up.md), [429](bugs/bug-429-floods-stop-the-group.md) and [1620](bugs/bug-1620-one-flooder-starves-strict-syncs.md)).
A study of traces at 07d463de found four causes.

1. **Turns waited behind the node's own queue.** In `flood` one server queued 395 ms of airtime before the first mark. It then had 3% of the channel and kept sending 2.7%,
   so its turns were over 10 s late, and the quorum needed it. The old limit began late, exempted `Sync`, and never repaid an excess.
2. **A member that lagged could not return.** One to eight missing events often blocked hundreds of received ones, while pulls paused for a sync that took longer than
   servers kept events.
3. **Service was divided by server.** One flooder's pulls kept many voters answering.
4. **Coded repair assumed that all voters send symbols.**

## What each change gains by itself

These are the study's prototypes. Times are in seconds, and ✗ did not converge.

| Alone | `flood`, seed 27182001: p99 | `dishonest`, shortened: p99 |
| --- | --- | --- |
| None | 76 | 69 ✗ |
| [Estimate of the transport's queue](../docs/protocol/link.md#transport-queue) | 16 | 2.4 |
| Symbols sized for two thirds of the voters | 34 | 63 ✗ |
| [Blocking pulls](../docs/protocol/gossip.md#blocking-events) | 53 | 38 ✗ |
| [Budgets by requester](../docs/protocol/gossip.md#answers), with one for catch-up requests | 18 | 3.7 ✗ |
| All | 7.7 | 2.6, at full length |

On seed 1 with 25 s of load, `flood` went from a p99 of 47 s without convergence to 12 s with the estimate alone. With all four its median was 1.9 s and its p99 10.6 s,
and on seed 7710002 they were 2.6 and 10.2 s. Seeds 1 to 4 of 26 fork bombs among 80 converge 10 to 13 s after the load.

Without any change to catch-up, shortened runs of seed 1 converge with a p99 of 2.9 s in `dishonest` and 5.0 s in `dishonest_recovery`. Their slowest arrivals take 33 and
31 s, and bug 1620's scenario converged on only one of four seeds.

## What the prototypes cost honest groups

"Half size" is 40 members at 500 kbit/s and 75 transfers/s.

| Cost | Cause | Change | Before, prototype, after |
| --- | --- | --- | --- |
| `weak_members` | Blocking pulls replaced the ordinary ones after 0.7 s. Those leave out what the decoder will solve, and fetch the rest at once. Weak voters fell behind again every few seconds. | 2 s, unless a sync or a flood hinders the ordinary pulls | Half size, unaffected p99 on seeds 1 and 2: 1.6 and 2.7 s, 2.4 and 3.0 s, 1.3 and 2.3 s |
| The same | On a channel that honest members had filled, the further symbols prolonged the congestion. | Only among marked flooders | Not measured by itself |
| Arrivals in `failure_at_peak` | The server waited for idle airtime with 8 ms or less in its real queue. Turns yield only to a stream that they overhear. | 40 ms may exceed the estimate while acknowledgements are timely | Half size, median arrival: 3.5 and 4.5 s, 7.2 and 4.9 s, 4.1 and 4.5 s |
| `crowded_channel` | Presumably the other groups' 400 senders counted as backlogged, and collisions as overdue acknowledgements. Not traced. | Only the own group counts for both | No gain shown. Seed 1, p99: 2.1, 3.8 and 4.0 s. Seed 2: 3.5 s before and 3.4 s after. Earlier builds gave 2.2 to 5.7 s. |
| `pocketed` | Answers to returners ended after one frame whenever the channel was full. The unaffected p99 stays at 1.2 to 1.3 s. | Only marked flooders shorten answers | Shortened, seed 1: p99 2.8, 4.7 and 3.0 s, median arrival 5.1, 5.6 and 4.8 s, and slowest 9.3, 10 and 13 s |
| Memory | 64 retained events per voter instead of 24 are 3,200 more in a full group, an estimated 8 MB. | 64 only while a peer pulls old events, or a flooder is marked | Not measured |

## Failed or dropped

| Variant | Result |
| --- | --- |
| No acknowledgements (study) | 13 flooders of 40: p99 23 to 26 s, against 7.5 to 8.8 s. The capacity estimate drifted 9% high. |
| A fluid server per sender as the queue's model (study) | 17 s. Overheard traffic hides the others' backlog. |
| Blocking pulls after an absence too (study) | The median arrival of 20 returners rose from 4 to 6.5 s. |
| An assumed capacity of 1.15 instead of the 40 ms | Restores the arrivals too (4.0 and 3.8 s), but would bound no queue in a flood. |
| No symbols in turns whose acknowledgement is overdue | Half size, 13 flooders, seeds 1 to 3: p99 15, 11 and 14 s, against 12, 8.9 and 10 s. |
| Without the 40 ms, on top of that | 14, 14 and 9.6 s, so the allowance shows no cost there. |
| Budgets without blocking pulls | Half size, after a lost quorum: median arrival 20 and 17 s, against 13 and 10 s with both, and 14 and 9 s before. |
| Coverage as proof that the queue has drained | Not built: coverage is unsigned, so a cheat could empty the estimate after every turn. Only citations do that. |

Barring probe trains during a surge gave 12, 8.9 and 10 s, against 9.4, 12 and 10 s, which is no measurable gain. It is kept because a train queues 60 ms at once.

## What remains

The p99 of `flood` is its onset. In a trace at half size, the first marks came 5 s after the flood began. Until then honest voters served the flooders, and the longest queue
held 40 to 67 ms of airtime for 8 s, or about 2 s of delay. Once all flooders were marked it held at most 5 ms. Earlier marks were not tried: honest members that return
together also fill the channel with messages.

Three or more busy groups on one device together assume more than the device's share, and then depend on the acknowledgements. Nothing was run on real radios.
