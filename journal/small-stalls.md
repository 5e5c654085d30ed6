# Forty stalls of four tills on one channel

[Customers](../docs/protocol/customers.md#ordering-a-few-sales) and [the ledger](../docs/protocol/ledger.md#sale-requests) have the rules. Figures are from the simulator at
1 Mbit/s, 20% loss and 50 to 70 ms of latency. Bytes include 100 per frame. A p99 of `arena` varies by about 0.3 s between builds on one seed.

## Problem

`arena` had p99 27 to 30 s against a limit of 2.5 s, and `market` 3.1 to 3.8 s against 2 s. The channel carries 125 kB/s, and `arena` has 8 purchases per second.
Above about 65% of the airtime, collisions add retries faster than they leave room for them. So a purchase must take under 9 kB, and 8 kB for any margin.

| Bytes per first purchase in `arena` | Before, seed 1 | After the first step below, seed 2 | Least without loss |
| --- | --- | --- | --- |
| `Hello` and `Open` | 1,230 | 1,000 | 590 |
| `Open` with the roster's chain | 1,000 | 820 | 570; 0 with a current code |
| Request and polls | 700 | 590 | 360 |
| Clock queries, pings and sync | 2,550 | 80 | 0 |
| Events, repair, pulls and summaries | 6,060 | 5,870 | 2,600 |
| Shares | 780 | 1,010 | 610 |
| All | 12,300 | 9,400 | 4,700 |

The first column is of a collapsed channel, on which a quarter of the customers left before their shares. The bytes were half of the problem. The other half was the period: each stall paced
its twenty frames to a share of 1 to 3%, which saves no byte, and the timers of pulls, polls and syncs then fired.

## The quorum check of bug 229

A model of four voters, with the real consensus and 24% loss, compared the options over 1,000 purchases. Its times run from the request to the decision.

| Check | Bytes of ordering | p50, p99 in ms | Finding |
| --- | --- | --- | --- |
| None | 3,920 | 496, 1,140 | Fails the reproduction |
| Each till that hears the request acknowledges it at once | 4,600 | 604, 1,270 | A new message, and timers for takeovers. 18% of the sales are carried twice. |
| **The ledger waits for a quorum's ordered, timely descendants** | 4,620 | 566, 1,280 | No frame and no timer. It also covers a busy stall. |

The journal had rejected the last one as costing a block per purchase. It costs 1.1 events without loss, because the first slot's candidate is rarely the carrier's and a second layer is needed anyway.
Only timely events count, and late ones are not counted against a request. Otherwise one fast clock would make every sale lapse.

Against the clock query, the interval in which an outage makes a sale late is one hop shorter if the outage is two-way. It is one hop longer if two tills still receive but are not heard: they create
timely events that arrive later. Staff see such a sale as late, as before.

## Turns

The same model, with the ledger's rule. Each row changes one thing of the chosen one.

| Option | Bytes | p50, p99 |
| --- | --- | --- |
| **Speak after a quorum and 25 ms; one symbol; the sale's event twice; probe after 170 ms; a named voter and the creators answer** | 4,620 | 566, 1,280 |
| The sale's event once | 5,090 | 666, 1,380 |
| Once, and covered by each voter's next symbols | 5,250 | 574, 1,190 |
| Two symbols | 5,300 | 544, 1,250 |
| Wait for every voter | 4,690 | 714, 1,230 |
| Wait 70 ms after the quorum | 4,440 | 604, 1,260 |
| Only the named voter answers | 4,440 | 556, 1,410 |
| Every voter answers | 4,830 | 546, 1,030 |
| A new event in place of a probe | 4,780 | 562, 1,230 |

The optimum is flat. The engine takes about 900 bytes more than the model: idle summaries, and pulls for the last events of a finished ordering, which a voter cannot tell from a new sale's.

## Steps in the product

| Step, cumulative | `arena`, p99 | Elsewhere |
| --- | --- | --- |
| Before | 30 s (seed 1) | `market` 3.8 s |
| The ledger's rule, self-clocked turns, and a periodic checkpoint only after 256 sales. They were not measured apart. | 2.7, 3.2 s (seeds 1, 2) | `market` 1.7 s |
| A customer with the founder's roster no longer doubles its retries; it asks for the roster early; tills drop a request for it that crossed it | 2.4 to 2.6 s (seed 2) | |
| Any sale defers the periodic checkpoint to 256 records; no early backoff once a share has arrived | 3.0, 2.5, 2.5 s for 3.0, 2.3, 2.8 (seeds 11 to 13): within noise | |

## Results

Full-length runs on seeds that no tuning used.

| Scenario | Limit of p99 | p99 in s, seeds 4101 to 4103 | Verdict |
| --- | --- | --- | --- |
| `arena` | 2.5 s | 2.86, 2.71, 2.38 | Misses on two seeds. p50 is 1.1 s, at 54% of the airtime. |
| `market` | 2 s | 1.76, 1.83, 1.69 | Holds |
| `food_stalls`, `walk_up` | | 0.74, 0.70 (seed 4101) | Hold |
| `busy_stall` | 1.5 s | 6.0, 5.7 (two seeds) | Misses, as before (6.2 on seed 1). p50 rose from 1.2 to about 1.3 s, and the maximum from 12 to about 20 s. |

Twice `arena`'s load for 40 s (seeds 4101, 4102) finishes 8.1 and 8.6 purchases per second, against 6.9 and 6.7 before the surge. From 10 s after its end, p50 is back at 1.2 s, but p99 is 4.5 and 5.1 s.
`arena` was not run on real processes.

## Overload

Every node feeds all that it hears into a virtual queue. Self-clocked senders that wait for its delay keep the channel at the queue's rate. But slower steps hardly batch: at 0.4 sales per second, each
new sale extends the running ordering by two layers. So requests wait before the first event, and then share it. In the surge a customer stays for 15 s, so about 40% leave before their result.

| Twice the load for 40 s, seed 1 | Final at both ends per s; 6.8 before | p99 from 10 s after its end |
| --- | --- | --- |
| Steps wait for the queue | 6.5 | Over 8 s |
| Requests wait too, unacknowledged | 6.5 to 7.6 | 9 to 16 s |
| Two tills acknowledge a waiting request | 7.3 to 8.0 | 5.6 to 7.6 s |

## What failed

| Attempt | Result on one seed of `arena` |
| --- | --- |
| A queue served at 68, 90 or 100% | p99 within noise. More collisions make up for the shorter waits. |
| Only the first event waits | The same p99, and a maximum of 8.7 s for 4.8 |
| Every voter answers a probe | p99 3.5 s for 2.7, against the model |
| No pull within 1 s of a finished ordering | No fewer bytes: the next summary causes it. |
| Customers double their intervals only from the seventh attempt | The same at normal load, and 7.3 for 8.0 per second in the surge |

## Stages of a purchase

Each cell has the median and p99 in seconds: `arena` with seed 1, and `busy_stall` after its first 20 s with seed 16180001. A link delay is 0.06 s.

| Stage | `arena` | `busy_stall` |
| --- | --- | --- |
| A quorum's `Open`s, or the payer's batch | 0.28, 0.76 | 0.05, 0.25 |
| A till hears the request | 0.06, 0.88 | 0.07, 0.09 |
| An event holds it | 0.01, 0.42 | 0.10, 0.72 |
| The first till executes it | 0.37, 1.28 | 0.57, 1.40 |
| The third does | 0.06, 0.45 | 0.07, 0.51 |
| The customer has three shares | 0.07, 0.88 | 0.21, 1.24 |

Bugs 1753 and 1754 were fixed. A frequent payer now names any till that has just sent a share as its carrier, and tills omit a grant when they create the event.
**Neither p99 moved.** On seeds 1 to 3, `arena` had 2.51, 2.56 and 2.52 s for 2.42, 2.77 and 2.53, and its second stage fell to 0.34 s (seed 2). `busy_stall` had 6.0, 3.4 and 5.5 s for 6.9, 4.3 and 4.5,
and maxima of 13, 8 and 13 s for 24, 17 and 15.

The tail of `arena` lies in bursts of load, in which each step waits for the virtual queue. That of `busy_stall` is its first 15 s: 76 first purchases and their polls exceed the channel, and
the steady load leaves a tenth of it for the backlog. Both need fewer bytes per sale. The ticket's key, which the request, the event and its repair repeat, is an estimated 85 of 670.

| Attempt | Result |
| --- | --- |
| Each share repeats the last one's results | 3 to 4 points more airtime in `busy_stall`, and a higher p99 on both seeds |
| A backup takes over once the carrier's latest event lacks the request | p99 6.5, 4.7 and 5.9 s for 6.0, 3.4 and 5.5 |
| Less repair, a shorter least period, or earlier polls | Each was worse in `busy_stall`. A surplus factor of 0.4 nearly doubled the median. |
| Retries sent twice, with earlier polls | `arena` 2.63, 2.45 and 2.63 s, at 3 points more airtime |

## Open

- **`busy_stall`** is not self-clocked, and still misses its limit. Its first 10 s serve 90 purchases per second, because 76 new customers repeat their grants until a first sale applies. After 20 s its p99 is 2.1 to 2.5 s at 82% of the airtime.
  An event that cites the requests which the tills have overheard would save an estimated 200 of 690 bytes per sale.
- Groups overestimate the airtime of this channel by 6 to 19%, so their virtual queues differ. The supplied bitrate would give all the same one.
- The benchmark's code dates from the stall's opening. A current one would save 9% of the bytes.
