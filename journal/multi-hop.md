# Broadcast over several hops

## Problem

`multi_hop.toml` (40 members, 3 hops) did not form in 180 s. With a fixed roster, gossip and ordering alone reached p99
2.8 s, so the fault was in growing the roster: members beyond the last voter hear few voters, fell behind, were admitted
anyway, and were suspended again. That kept the group busy, so they never caught up.

## Steps

Each row adds to the ones above. Figures are from `huddle-bench sim` on two to four seeds. Catch-up became smaller between
rows 5 and 6.

| Change | Formation | p99, s |
| --- | --- | --- |
| Members without a vote report their range, and get more symbols | None | |
| Requests go to voters that are ahead; answers take precedence over requests | None | |
| Feedback repeats the present period, and symbols need not wait for a turn | 1 of 3, in 121 s | 27.6 |
| `Resume` only once a member follows the group | 0 of 3 | |
| A lagging member subscribes to one relay | 2 of 3, in 168 and 171 s | 6.3, 5.2 |
| Carry requests go to a voter in range | 2 of 3, in 74 and 77 s | 7.4, 5.8 |
| A turn's bytes are scaled to one event per voter in both directions; no guard from local turns; hidden traffic counts as uncertain in the channel fit | 4 of 4, in 75 to 96 s | 4.3 to 5.3 |

The largest cause was found last. A region that needs many symbols lengthens its period, then relays more of the other
region's events per turn, and lengthens it again. Periods of 0.3 s at one end and 3 s at the other were stable. With equal
periods, the fixed roster reaches 1286/1662 ms at p50/p99.

## What failed

- Fewer symbols for hidden voters (waste 0.1 or 0.2 instead of 0.35): p99 8.7 and 14.5 s. Only the neighbors nearer to the
  creator have anything to add.
- Taking the square root of the hidden traffic in the channel fit. It underused a uniformly loaded channel.
- Subscribing at any backlog. Overheard relays displaced coded repair, which caused more subscriptions: 90% airtime.
- A margin of 1.2 on the period: 50% airtime, formation in 130 s.

## What is left

Periods still differ by up to 1.7 times from end to end for a minute after formation. A relay shares the recovery budget,
about 280 events/s, so it cannot clear a backlog at a group's full rate. Coding sends about 6.5 symbols per event where
chosen relays would send about 3 copies.
