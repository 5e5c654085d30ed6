# Ranked relays over several broadcast hops

## Problem

With symbols and pulls alone, `multi_hop.toml` (40 members, three hops) formed in 147 s or not in 180 s. A table of each member's height
per second showed the roster stuck near 25 voters, and everyone beyond it more than ten blocks behind. All figures are simulated.
Sync and the repair rate changed during this work, so the rows are cumulative, and few gains are measured alone.

## Floor

An event takes about 190 bytes of air from its creator, and needs two well-placed copies of 85 bytes and a symbol: a period of 0.23 s.
Random ranks choose four to five copies, for 0.35 s; the measured period is 0.38 s. The roster grows through 14, 20, 29 and 40 voters, each
step a sync and two orderings: about 12 s.

## Steps

| Change | Formation | p99, s |
| --- | --- | --- |
| Slower turns only: half or a quarter of their share during a sync, or 15 ms between events | 1 of 6 within 45 s | 20 |
| Relays, without slower turns | 0 of 4 | |
| Relays, half the share during a sync, and pulls to a neighbor without a backlog | 1 of 2 | 19 |
| A relayed event no longer postpones a pull as if it were part of an answer | 31 and 40 s; none without the slower turns | 3.6, 3.9 |
| Periods follow the neighbors' geometric mean. Medians had left 0.16 s beside 2.2 s. | 35 s, 36 s and over 40 s | 4.4, 5.4 |
| A member far behind floods no carry request and does not pull during its sync; each overheard sender counts 1.5 times | 25 to 33 s on six seeds | 2.8 to 5.2 |
| A non-voter that hears no voter or is far behind does not pull | 22 to 30 s on six seeds | |
| A member with a backlog reports one more hop | 23 to 29 s on the same seeds | 2.9 to 4.4 |

Six new seeds (71 to 76) in full then formed in 23, 26, 28, 30.2, 31 and 35 s, with p99 from 2.6 to 3.6 s and once 4.8 s.

## Wrong guesses

- I took it for a race between the voters and the joiners' sync. With slow turns and an idle channel, members at both ends still lagged.
  Their gaps all had equations and were left to the decoder, or their pulls named no server.
- A member at the end seemed to overcount the other senders, so I removed its factor for hidden ones. Three of six runs then collapsed at about 1.5 times the
  channel's capacity: a node that hears two thirds of a saturated channel never reaches its limit of 90%.
- A window of at most 1.5 periods, interleaving as soon as any relay is active, and yielding 30% or 70% of the share were no better on two or three seeds each.

## Misses

- Latency rose for a group that had formed: p99 was 1.6 s at best with symbols alone. A relay waits for its turn, and passes on only what it has verified.
- Formation is twice the floor. The last joiners wait for a checkpoint while the turns that must sign it run at half speed.
- Thirty members over six hops do not form in 180 s. Version 2 took 146 s, and then did not converge.
- Twenty members over three hops at 250 kbit/s, with sleeps, joins and a partition, do not converge within 60 s of the load; version 2 did.
  Answers to pulls fill the channel.
- Choosing the farthest relay instead of a random one would halve the copies. It is untried.
