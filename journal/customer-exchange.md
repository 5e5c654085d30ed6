# The exchange between customers and tills

[Customers](../docs/protocol/customers.md) has the rules, and [the design](light-customers.md) the reasons for a customer without a ledger.
This file records how the radio exchange got its form. [Small stalls](small-stalls.md) has the later changes and figures for several tills.

All figures are from simulations at 1 Mbit/s, 20% loss and 50 to 70 ms of latency. Bytes include the radio's 100 per frame. *Driver* marks
a throwaway program around the real engine, `Visit` and radio model, with Poisson arrivals and customers that never give up. Its figures are
of one seed, so differences below about 400 bytes or a third of p99 are noise.

## Result

`huddle-bench sim FILE --seed N`, full length, seeds 21, 22 and 23. The overload delay was still 20 s, except for `busy_stall`, which also has seed 24.

| Scenario | p99, s | Limit | Airtime | Verdict |
| --- | --- | --- | --- | --- |
| `walk_up` | 0.56, 0.71, 0.78; arrivals 0.55, 0.58, 0.69 | 1; 1.5 | 1% | Holds |
| `food_stalls` | 0.74, 0.73, 0.73 | 1 | 40% | Holds |
| `market` | 1.97, 1.96, 1.89; arrivals 1.6, 2.3, 1.7 | 2; 3 | 55% | Holds with no margin |
| `arena` | 8.6, 9.8, 9.2; median 1.4 to 1.7 | 2.5 | 62 to 66% | **Misses** |
| `busy_stall` | 4.8, 3.4, 6.0, 3.8; median 1.1 | 1.5 | About 82% | **Misses** |

At twice `arena`'s load, two seeds completed 5.9 and 5.1 purchases/s, against 6.9 and 6.5 before the surge. Neither recovered within 10 s.

| Bytes per first purchase in `arena`, seed 21 | | Floor |
| --- | --- | --- |
| Events, repair and pulls | 6,300 | 2,800 without loss |
| Summaries and sync | 750 | 0 |
| `Hello` and `Open` | 1,030 | 590 |
| `Open` with the roster's chain | 1,000 | 0 with a current code |
| Request and polls | 640 | 360 |
| Shares | 950 | 610 |

The driver held 25 such stalls at p99 2.0 s and 32 at 2.6 s. Forty need about 7.5 kB per purchase.

## Departures from the design

| Design | Built | Why |
| --- | --- | --- |
| The carrier checks that it has heard a quorum. | The customer sends only while it has, and says when. | A voter that misses the `Hello` cannot read the others' `Open`s, so by arithmetic 44% of the carriers would have needed a second query. **This was reverted:** the reproduction of bug 229 failed without the check, with a purchase that applied 62 s late. The check took `market` from p99 1.9 to 2.1 s to 2.8 to 3.8 s (60 s, seeds 1 to 3), and the figures below predate it. In full runs on three new seeds it took `arena` from about 10 s to at most 27 s. Counting the others' `Open`s would not pass that reproduction, whose tills leave after them. |
| `Poll` by tag, amount and memo | Removed | No client used it. A restored device that repeats an id gets the first result. |
| Tickets' keys sign the poll for refunds. | The ticket's fingerprint is the secret. | It saves 96 bytes, but another stall's staff can ask what this stall has drawn. |
| Retries after 80 ms | 150 ms | See below. |

## Changes

| Change | Gain | Cost |
| --- | --- | --- |
| Retry after a round trip, and a sole till sends each answer twice | Driver, 140 one-till stalls: 2,115 to 1,421 bytes, p99 0.87 to 0.89 s. An 80 ms retry precedes its answer, so every exchange ran twice. | Useless where losses come in bursts |
| The same interval with four tills, with the roster in the `Open`'s frame and a faster takeover in an idle group | Driver, one stall: the exchange from 3,850 to 2,910 bytes. These three were not measured apart. | p99 1.33 to 1.49 s |
| The customer sends a retry to a sole till twice | Not isolated. `walk_up` had one arrival of 1.66 s before it, and none over 0.7 s at p99 in four seeds after it. | About a tenth more bytes |
| The chain in the printed code | Driver, 40 stalls with the roster known: 9,618 to 8,787 bytes | Up to 720 more characters. **None in the benchmark,** whose code dates from the stall's opening. |
| New customers wait after 5 s, and ask again only after the expected wait | Twice `arena`'s load: 5.9 purchases/s, against 3.2 with 20 s | Without the longer interval, 5 s collapsed the driver's channel: waiting customers' queries took half of the bytes. |

### `busy_stall`

The first version applied 8 of 6,063 purchases. The driver's steps, at 150 purchases/s for 60 s, each on top of the last:

| Step | Result |
| --- | --- |
| Batched `Open`s, and backoff by the offered load | Collapse. Customers counted as another group, so the tills' period was 2 s. |
| One query timer per payer, slower without progress | 683 bytes per purchase and p99 11 s if the turns had a least share; otherwise still a collapse |
| No probe trains in a crowd; own customers use the burst reserve and lengthen the least period; polls in place of repeated requests | p99 6 to 34 s: full queues refused requests, and one voter's "unknown" caused a retry |
| Two voters must lack a request; shares acknowledge; no refusal by the item queue | p99 4.7 to 8.4 s |
| No takeover by the estimated creation time of an event | p99 3.7 to 4.6 s; 2.2 s after the first 10 s |

A purchase takes about 680 bytes: requests 225, events and repair 290, shares 115, polls and `Hello`s 40. That is 82% of the channel, so a backlog
drains slowly, and a wrong channel estimate keeps it. Seeds 23 and 24 estimated 112 and 146 kB/s from a few early trains, and had p99 25 and 46 s.
A longer takeover timeout under a full queue alone cut seed 23's events from 171 to 148 bytes per purchase and its p99 to 18 s, but took seed 24 to 60 s.
With it, a crowded stall now also uses the supplied bitrate if the measurement is within its error of it: 6.0 and 3.8 s, with seed 21 unchanged and seed 22
at 3.4 s for 3.7. Those are the seeds that showed the fault; no new ones were run. Without a supplied bitrate that rule assumes 1 Mbit/s.

## What failed

| Attempt | Result |
| --- | --- |
| A period of at most 40 or 100 ms in `arena` | Collapse, with 27 to 41% collisions. The long periods are a symptom of too many bytes. |
| A least share of 8 to 20% while a sale is pending, lowered under overload | p99 10 to 29 s, against 19 s and later 7 s without |
| No repair-only turns | 10 to 20% slower at p99, and no fewer bytes: pulls replace them |
| At most 0.5 symbols per event | 9% more bytes in `arena`. At least 1 or 1.2 changed nothing beyond noise. |
| Skipping turns for 1.5 or 2 round trips | 250 to 400 bytes fewer, within noise, and it changes every small group |
| Events of 1,900 bytes in `busy_stall` | Worse than 1,200 |

## Next

1. `busy_stall`: in the driver the worst latencies are those of the first 10 s, in which 76 new customers overload the channel.
2. A recent payer's request and event repeat the ticket's key, which is 32 of 118 bytes.
3. `arena`: an idle stall's summaries take 450 bytes per purchase, and the detection of missing voters depends on their rate. A voter's last repair frame could share a datagram with its share, for about 400 more.
4. Staff without a vote could relay a customer's frames. Nothing is built.
