# Who votes at a stall, and how customers pay

## Problem

Customers come and go within a minute. As voters they took the quorum with them: 20 of 24 waves of departures blocked a stall
with one or two tills, and three tickets of 1.00 could dissolve one.

## Options

| Option | Result |
| --- | --- |
| Everyone votes, and suspension is faster | No timeout helps a till whose only customer walks off: one of two is no quorum. Kept as the genesis setting `can_ticket_holders_vote`, which spreads trust beyond the staff where people stay. |
| An invite gives a vote, a ticket an account (chosen) | No departure, sleep or vote of customers changes the roster. The order then rests on the staff. |

A restarted customer proves that it is current with a salted `Barrier`. A `Resume` without effect would have saved an
operation, but it names a recent checkpoint, so it cannot be sent before the ledger is fetched.

## Scan to paid

`walk_up`, in the simulator. The last rows also include the shared sync stream and the new gossip.

| Step | Arrival, median / worst | Later payments, worst |
| --- | --- | --- |
| Customers without a vote | 1.4 / 7.6 s | 2.8 s |
| Join and payment sent before the fetch, and early archiving | 1.1 / 6.1 s | 2.2 s |
| With the sync stream and the new gossip | 0.56 / 2.0 s | 1.4 s |
| A sole voter sends a lone event twice | 0.49 / 2.0 s | 1.4 s, and under 1 s on 7 of 10 seeds |
| It resends on a repeated request, and clock queries go twice | 0.31 / 2.0 s | p99 under 0.9 s on 10 of 10 seeds |

The till has the payment after about 0.19 s. The rest is the customer's fetch, whose tail is lost symbols and requests.

A newcomer fetched up to 112 accounts of about 370 bytes. Archiving departed customers within a minute keeps the snapshot
after 100 customers under 12 kB, but each archived one still costs about 11 bytes. Verifying a signed log head and one Merkle
path would cost a constant 2 kB. It was not built, because a customer must hold a statement before it walks off, and that
needs the snapshot anyway.

## Carrying at peak

`busy_stall` has 76 customers and 150 purchases/s. A purchase took 340 bytes, sent twice to one voter and then in an event, which
is more than the channel.

| Change | Finding |
| --- | --- |
| One broadcast with three backup carriers | Replaces the second copy and most retries. Alone, it still collapsed. |
| Abridged purchases | 160 bytes, and 80 for each further one. Two signatures are the floor. |
| Overheard clock replies, relayed only from the fifth query | Queries fell from 143/s to 16/s in the first two seconds. |
| A sender may exceed an equal part of the messages | The busiest payer needs three times that part, and a voter's replies more. |
| Filling each event to 2 kB | Wrong guess: turns took 100 kB/s in the first seconds. The limit of 700 bytes stays. |
| One request per ordering round | Holds 150/s at 64% of the airtime after a ramp, but caps a payer at 13 purchases per round: its latency reached 10 s. |
| Two requests in flight | Removes that cap. |
| Retries of a large request wait for its airtime | Spurious retries took 34 kB/s and kept a cold start collapsed. One of three seeds then held at once, and one recovered. |

That left a p99 of 2.3 to 38 s. The next runs lasted 15 to 30 s.

| Change | p99 |
| --- | --- |
| A window of two requests, every 200 ms, with backups after 1, 2 and 3 timeouts | 13 to 20 s. Carriers queued, so backups duplicated 16 to 34% of the entries. |
| Backups read the carrier's events instead | 5.2 s, with 9% duplicates; 3.4 s with requests every 400 ms |
| The interval is divided by the number of waiting entries | 2.3 and 3.8 s from 400 ms; 1.7 and 3.7 s from 700 ms |
| A carried later request counts as evidence, and retries scale with the abridged size (chosen) | 1.8, 1.9 and 2.0 s |

Two full runs had 2.3 and 10.6 s, and arrivals of 2.6 and 3.0 s. In the second, the busiest payer fell 13 s behind at the start and needed 35 s to catch up.
Its rate of messages probably allows only about 25 purchases/s against its 20; that was not tested.

At the median an entry waits 70 ms for its request, 150 ms for an event and 400 ms for the order; each stage has a p99 of 0.6 to 1 s. Less batching
needs fewer bytes. Each purchase crosses the air twice with two signatures, and events that cite overheard requests would save an estimated 25 kB/s.

With 16 customers at 100 purchases/s, p99 was over 5 s on 3 of 6 seeds, and is now 0.85 to 1.07 s on all six. One run of an intermediate commit still took
5.8 s, presumably because the busiest payer exceeded its rate of messages. Building each request only at its grant gave 1.0 to 1.45 s, and was dropped.

## Many stalls on one channel

Retries at a fixed 2 s offered 180 kB/s when 40 stalls formed at once. Scaled by the group's share they offer 16 to 21 kB/s. [Quiet groups](quiet-groups.md)
has the other costs.
