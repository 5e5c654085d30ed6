# Keeping cheats from taking a member's server

## Problem

Among flooders and forgers, arrivals took up to 90 s or never ended (bugs [426](bugs/bug-426-cheats-block-catch-up.md) and [1620](bugs/bug-1620-one-flooder-starves-strict-syncs.md)).
All figures are simulated, in seconds, one run each. Every build includes the [link's and gossip's defenses](floods.md) as they were at the time, and those changed between builds.
**The changes below were not measured one by one,** and their gain is not separated from that of those defenses.

## Changes

| Finding | Source | Change |
| --- | --- | --- |
| One request makes every rank offer, and its sender counts as a syncing neighbor. | Trace | A budget per address. Beyond it a request selects its server and one rotating rank. |
| On a full channel a flooder is sent little, so it stays among the least served. | Code | The unsent part of a replaced order counts as service. |
| A demoted order and its offers use the same share of the channel as an urgent one. | Code | They wait for the urgent orders. |
| A checkpoint per second evicts the one in transfer after 6 s. | Code | Those without a transfer are evicted first. |
| Forged offers hid a server's empty one for 12 s after a checkpoint. | Trace | The empty offer then counts. |
| Requests came 6 s apart, because the mean interval of symbols included the server's waits. | Trace | A broadcast stream is silent after 1 s. |
| A named server sent one symbol per second, and kept its attempt for 28 s. | Trace | A least rate, which halves with each failure. |
| A member far behind only probed after a failed attempt. | Inferred from a trace | It probes only after an empty offer. |
| Counts of other signers; requests that never left | Traces | Bugs [3040](bugs/bug-3040-symbols-counted-but-not-added-up.md) and [3041](bugs/bug-3041-requests-wait-behind-own-messages.md) |

Two proposals were rejected by argument. Dropping a request beyond the budget lets a forged address lock its victim out, since an unanswered member never turns strict.
Requiring a signature on a contended server excludes newcomers, which have no account, and ends the sharing of streams.

## Results

| Run | Before | After |
| --- | --- | --- |
| The test of 426, seeds 1 to 12 | Expected to fail | All converge, in 4 to 35. The slowest arrival is 37, and two seeds exceed 30. |
| The test of 1620 | Most seeds failed | 77003050 and 77003052 do not converge in 40. The other eight do, in 11 to 29. |
| `dishonest_recovery`, 45 s, seed 8820001: median and slowest arrival | 62 for the slowest of the full scenario | 18, 31; 22, 45 before the last commit |
| `dishonest`, 24 s, before the last commit: slowest arrival | 12 to 31 on three seeds of the full scenario | 15 on seed 27182001, and 27 on 8820002 |
| Nine of 28 run `request_flood`: slowest arrival | Not run | 4.8 |
| `pocketed`, pause of 30 s, seed 8820001: median and slowest arrival; payments' p99 | 8.5, 21; 1.9 | 5.6, 12; **2.9** |
| `mass_return`, the same: backlog | 13.7 | **17.2** |
| `failure_at_peak`, the restart alone: slowest arrival | 5.8 in the full scenario | 4.9 |

The last three rows precede the last commit too.

## Failed: one checkpoint from several servers

The lowest ranks added symbols to any state or chunks that they overheard and could produce, and the server went on to the anchors. `8426f4b7` has the second variant.

| Variant | Without | With |
| --- | --- | --- |
| Six ranks, which announce their own remaining counts: slowest arrival of 426's seeds 1 to 3 | 10, 11, 18 | 12, 9, 23 |
| Ten ranks, also on an honest full channel | | 34, 13, 43 without convergence. Each further server renewed the others' orders, so they sent about five times a blob. |
| Seven ranks that announce nothing, beside marked flooders: first checkpoint in short `dishonest` | 15.4 | 7.0 |
| The same run: slowest arrival; time to converge | 15, 9 | 25, 29 |

In the last variant no block followed the checkpoint for 9 s, and the second attempt took 16 s. The cause was not traced, and one seed decides little, so it is worth another attempt.
The wrong guess was that one server's rate is the limit in small groups too. There it sent 7 to 10 symbols per second, and the time went to missing feedback.

## Where an honest return's time goes

| Run, before these changes | Stages |
| --- | --- |
| `failure_at_peak`, 20 restarts | 1.4 until the checkpoint starts, 2.5 for 24 kB, and 0 to 1.5 for the own records |
| `pocketed`, 40 returns in 10 s | The server interleaves five checkpoints, and at least eight members install two. |
| `mass_return` | Streams end 2 after the last return. The split votes take 5 more, and the backlog the remainder. |

None of these stages was changed.
