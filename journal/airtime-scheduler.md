# One airtime scheduler

## Problem

At `879a761` about 30 mechanisms allocated airtime: token buckets for requests, answers, messages and blobs, a limit per peer, and several
backoffs. Their nominal shares summed to about 190% of the channel, and all fed one unpaced queue. When 40 of 80 members returned within 10 s, their
requests queued, the delay was read as fading, repair data grew, and retransmissions counted as turns. The period grew from 0.24 to 3.2 s and stayed
there. Each [earlier fix](congestion-collapse.md) had moved the collapse to another scenario.

Results below are from the simulator at 80 members, mostly with one seed and in shortened runs. They show directions, not exact gains.

## Design

No node can grant airtime to the others, but on one hop all hear nearly the same datagrams. So each simulates the same fluid server (generalized
processor sharing), and sends once the server has worked off its previous datagram. The sum of the honest senders is then the server's rate by
construction, and a flooder counts as one sender. [The link layer's page](../docs/protocol/link.md#scheduler) has the classes and rates.

## A burst of messages

The hard case is 40 members that start to send messages at once. Each has an empty backlog and so a grant, and a saturated channel hides how many wait.

| Option | Outcome |
| --- | --- |
| The plain fluid server | 100% airtime |
| Overheard traffic counts 1.5 times | 100% airtime |
| A backoff that grows with the square of the number of senders | 100% airtime |
| A cap per node: the free airtime, divided by the number of recent senders | Fixed the burst. But an equal part starved a stall that answers many customers. |
| That, with a divisor of at most 8 | Chosen |

The first three rows react only to traffic that has already been overheard. The cap also limits a node that hears little.

## Probe trains

Every member used to send them. While a group formed, the joiners' probes and pulls starved the founder, on which all of them waited. Now only voters
send probe trains.

## Not measured

The scheduler landed shortly before the new [pulls](pulls.md) and [repair rate](coded-repair.md#one-rule-for-rate-and-window), and its gain by itself
on the full scenarios is not recorded. An idealized prototype alone took the nine heals of three `partitions.toml` runs from between 5.5 s and never to
between 4.7 and 18 s.

## Responses to a flood that were dropped

Simulated, with 80 members and 12 to 20 s of load.

- A controller lowered the share while the channel was over 93% full. It oscillated, `dishonest` had p99 5 to 25 s, and `fading`
  rose from 5-10 s to 6-16 s.
- Turns yielded to senders above 2.5 times the typical airtime. That gave no clear gain, and misfired with 5 members at 100 kbit/s.

## Several groups on one channel

Four groups of 20 took 47 s to form, and twenty of 30 never did. A trace by class showed 130 to 200% of the channel offered. A group claimed the
larger of what the 20 s peak of all foreign traffic left, and its part by the effective number of senders. Those claims were inconsistent: a group that
streamed a checkpoint counted as one sender for the others, and as all its voters for itself. And a quiet neighbor kept its part for 8 to 20 s after one payment.

| Option | Outcome |
| --- | --- |
| Scale each share by target over measured load | Not built: it does not converge to equal shares. |
| Max-min shares of each group's moving average | Not built: with 40 groups a short average is mostly noise, and the noise raises every share. |
| A fluid server over the groups, told apart by the 5-bit hint | Chosen. One seed each, with no other change: four groups of 20 form in 9 s, six of 30 in 20 s instead of over 52 s, and two of 80 in 16 s. |
| A target of 76% instead of 68% for several groups | Chosen. At 68%, `two_peaks.toml` had p99 1.61 to 1.85 s in seven shortened runs. |

The planned cost of probe trains used to come off the turns' share. A group with a small share rarely sent one, so it paid 40% for good. Turns now repay the trains
that are sent. They also repaid the messages of a stalled group, during which they had used nothing, and were 15% slower for 20 s after a heal.

Deleting the drain after a saturation failed: five members at 100 kbit/s still filled 90% of the channel 20 s later.

## Contention

In `contention.toml` one waking member could collapse the group. Its sync and the checkpoint filled the channel, acknowledgements came late, and the creators
repeated events that had arrived. Turn frames rose from 280 to 720 per second, the loss to 54%, and the repair rate with it. Six seeds of 60 s had p99 1.0 to 20 s.

| Attempt | Outcome |
| --- | --- |
| No separate repetition while the fluid server holds 20 ms of turns | That was nearly always so. Collided events came late, and `noisy.toml` had p50 1.8 s instead of 1.3 s. |
| None while a server with the whole channel would hold 30 ms; all rates fall as the loss rises; collisions take back what bursts borrow | Chosen: 1.0 to 2.0 s on the four seeds that finished. The three parts were not measured separately. |

A probe train with large probes delays its sender's next turn, which split one block's votes in `peak.toml`. Such trains now end with the sixth sample.
