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
