# Where the time of a return goes

All figures are simulated, in seconds, and one run each. "Before" is the code without the [flood defenses](transport-queue.md). **No option below is in the code.** The commit
"Give the shared stream idle airtime, and divide the charge for shared symbols" has R, T and S with unit tests, and the next one reverts it. The runs used a build with a switch for each.

## What the flood defenses cost

| Figure | Before | With the defenses | Conclusion |
| --- | --- | --- | --- |
| `crowded_channel`, new seed 12: p99; median and slowest arrival | 4.0; 11, 22 | 3.7; 11, 19 | No cost shown. Seed 2 had none either, and earlier builds spread from 2.2 to 5.7. |
| `festival_channel`: p99 | | | Not checked: its runs did not finish on the busy machine. |
| `pocketed`, seeds 8820001 to 8820003: p99 | 1.8, 1.3, 2.3 | 2.9, 2.2, 1.3 | Undecided, and not traced |
| `failure_at_peak`, the same: arrivals' p99 | 5.8, 5.7, 5.2 | 6.1, 5.9, 5.7 | About 0.3 more |
| `mass_return`, the same: backlog | 23, 26, 22 | 25, 28, 37 | Worse. A shortened run of 39 s showed [bug 3241](bugs/bug-3241-longest-order-waits-behind-new-ones.md). |

In a trace of `failure_at_peak`'s restart, 1.5 s pass until the stream starts. The checkpoint then takes 2 s at 9 to 19% of the channel, because turns keep about 60%.

## `mass_return`: the least airtime, and the rest

The 9,500 transfers of the outage are 114 kB at 12 bytes each, or 0.9 s of the channel. The longest order of a returner was 111 kB, or another 0.9 s. The busiest payer's 1,900 entries
need 22 turns of 1,024 bytes, which is 7 to 11 s at periods of 0.3 to 0.5 s, less the turns that it took during the stall. So the limit per event binds long before the airtime does.

On seed 1, with the pause at 4 s, ordering resumed 16 s after the first return and 8 s after the last. The backlog took 12 s more. Those 16 s used the channel as follows:

| Traffic | Share | kB with overhead |
| --- | --- | --- |
| Answers to pulls | 33% | 660 |
| Streams and offers | 27% | 540 |
| Turns | 20% | 390 |
| Messages, including requests | 12% | 240 |

Pulls and streams thus carried about ten times the longest order. Answers outweigh the stream three to one, so it fell to 3 to 9% of the channel while most returners still needed it.

These options ran on 40 members at 500 kbit/s and 75 transfers/s, of which 30 pause for 60 s. Turns yielded to 4 returners there, in place of 8. All rows but the first include S.

| Option | Backlog, from seed 1 on |
| --- | --- |
| None | 17, 19, 31 |
| S: the sharers of a symbol divide its charge | 15, 19 |
| No blocking pulls | 19, 18, 13, 20 |
| Blocking pulls only while most voters advance. At full size it changed nothing. | 14, 15 |
| No estimate of the transport's queue without a flood | 11, 19, 22 |
| Neither of those two, and no charge for replaced orders | 8, 17, 20 |
| No pulls while turns yield | 20, 14 |
| No pulls while the own stream arrives | 19, 20 |
| Both | 30, 14, 15 |
| The stream gets half of the channel while turns yield | 30 without convergence, 17 |
| That, and no pulls while the own stream arrives | 21, 14 |

No row differs from the first by more than the seeds do. The wrong guess was that the blocking pulls had caused the regression.

## A faster stream on a fast channel

These address [bug 3240](bugs/bug-3240-stream-starves-on-a-fast-channel.md).

- **R:** where the least charge overstates the turns, the stream may use the idle airtime, up to four times its guarantee.
- **T:** a member that only answers a query does not count as a server.

| The bug's scenario, seeds 1 and 2 | Median arrival | Slowest arrival | p99 | Unaffected p99 |
| --- | --- | --- | --- | --- |
| Before, seed 1 | 9.5 | 16 | 1.9 | 1.0 |
| None, or T | 9.2, 7.6 | 13, 11 | 1.4, 1.0 | 1.0, 1.0 |
| T and S | 7.7, 7.8 | 12, 11 | 1.1, 2.3 | 1.0, 1.0 |
| R and T | 8.5, 6.1 | 25, 15 | **22**, 4.9 | **19**, 1.2 |
| R, T and S | 5.4, 4.8 | 11, 9.2 | 4.2, 4.7 | 1.3, 1.1 |

| The lossy `festival_channel`, seed 1 | Median arrival | Slowest arrival | p99 | Unaffected p99 |
| --- | --- | --- | --- | --- |
| None | Stopped | Over 35 | Stopped | Stopped |
| R and T | 5.4 | 19 | 12 | 1.7 |
| R, T and S | 5.1 | 12 | 5.2 | 1.3 |

R shortens the median arrival, but raises the p99, and in one run most of the group fell behind for seconds. Collided frames rose by 20 to 60%, which is the probable cause.
With R and T, seed 12 of `crowded_channel` had a p99 of 4.4, and 6 s of `flood` and `dishonest` had identical histories.

## Next

[A later trace](returns-on-a-fast-channel.md) found why members did not follow an installed checkpoint, and made R needless. Charge offers only their airtime. Let a member adopt the sender of its symbols
as its server: one lost three offers in a row, named two other servers, and so gave up a blob of which it held 36 symbols of about 40.
