# Broadcast over several hops

[Pulls](pulls.md) and [ranked relays](relays.md) have replaced the subscriptions and bridges of this entry. Its *relay* is a voter that forwarded events to a subscriber.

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

## Liveness on small lines

Of the first 191 multi-hop campaign seeds with at most 24 members, 13 failed at `4a41e24`. The guess was that lagging members
were served too slowly. A faster relay shortened formation and still left 13 failures. The rosters of those runs showed the
cause: suspension and turnover had left only non-voters between two parts of the roster, and a request could name only a voter.

| Change | Result |
| --- | --- |
| Relayed events lengthen the period instead of sharing the recovery budget; the relay is a voter whose events do not verify yet; wide sequences in coverage | `multi_hop.toml` forms in 56 to 87 s on four seeds, from 102 s to over 180 s. Measured only together. |
| Non-voters answer and relay as bridges | 2 of those 13 seeds fail |
| A bridge relays only while it is stalled itself | Formation of seed 6602 from 161 to 20 s, with two smaller changes |
| A subscriber names its relay as the substitute | Requests for more than 16 voters' events had been paced at one event per turn. The two-voter test passes. |
| A small group always floods a challenge | Seed 6142, where a restarted voter waited 85 s, passes |
| A checkpoint stays on offer for 12 turns instead of 4 s | Seeds 5352 and 9339 pass. In the latter, offers had been empty for about a minute. |
| A non-voter reports a stall after 20 s instead of 2 s | Formation from 89, 107 and 130 s to 45, 61 and 85 s |
| Interleaved turns. Roster order follows the line, so a member's neighbors had all spoken together. | p50 from 1.7 to 2.5 s down to 1.6 to 1.7 s, on four seeds |

Formation varies by a factor of three between seeds, and other changes landed between the rows.

| Attempt | Outcome |
| --- | --- |
| Bridges that relay whenever a neighbor asks | They sustained each other, and congested a forming group. |
| A byte allowance shared by all relays | Each relay decides before it overhears the others. Replaced by a rank. |
| At least 15 ms between events while a distant joiner listens | Formation 41 to 100 s against 45 to 105 s. Dropped. |
| No `Resume` before a turn is heard | No gain. Dropped. |
| Symbols from the relay | No gain in formation. Kept, because a member that hears two voters otherwise stays about a second behind. |
| Hidden voters inferred from turns alone | New and congested voters seemed hidden on one hop, and members subscribed there. Any frame now counts. |

## What is left

At `895a6de`, none of 194 further multi-hop campaign seeds with at most 24 members failed. But `multi_hop.toml` took 102 to
110 s to form on seeds 1 to 3, although earlier builds took 38 to 76 s. That regression is not bisected. A joiner at the edge has overheard few of the events since its checkpoint,
and often needs several checkpoints. The campaign still has failures: large lines that do not form in 180 s, and lines on slow
or very lossy channels that recover too slowly after restarts. Those were not traced to one cause.
