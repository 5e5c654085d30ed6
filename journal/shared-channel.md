# Dozens of groups on one channel

Figures are from the simulator with shortened loads (15 to 60 s) on one to three seeds, so a p99 is noisy. `a / b` means two seeds. Other protocol work landed between the sections.
[The link layer](../docs/protocol/link.md#offered-load) has the rules.

## 1. Collisions

A group inferred the load from the frames that it decoded. With contention, 20 forming kitties offered twice the channel while each saw it nearly free. `campsite` and `market` did not form
in 180 s, and `two_peaks` collapsed for good when both groups woke (p99 100 s, nothing final).

Each datagram now has a cleartext count. It is per group and device, not per device, so no state is shared between a device's groups. The steps were judged by
the load that `campsite` offers while it forms, where 1 is the channel:

| Step | Offered load | Finding |
| --- | --- | --- |
| Before | 1.9 to 2.4 for good | |
| Heard traffic divided by the delivery ratio, as designed | 1.1, then 2.0 for good | One burst of answers made every frame collide. Nodes heard nothing, their shares rose 20-fold in a second, and the load reached 12. The ratio stayed at 0.44, because it has samples only when something arrives. |
| A load factor that scales all rates, integrating or squared | 0.04 to 2.7 | Oscillates. Dropped. |
| Counts kept for 30 s | 0.5 to 3.3 | Old gaps overstate the load for 15 s after a collapse. They are kept for 5 s. |
| A share grows only as datagrams arrive without a gap | 0.9 to 3.7 | Shares stayed right, but each member took its group's whole share, because it heard no other member. |
| Assume more contenders as the load exceeds 1 | 0.8 to 3.1 | It switches off as soon as it works. With a decay of 4 s it still collapsed on one seed of two. Dropped. |
| **The count of waiting members falls only as datagrams arrive without a gap** | 0.85 to 1.2, one episode of 3 s at 2.2 | Chosen, with the share rule. |
| No separate repetition of a collided event above a load of 0.9 | `two_peaks`: peak 0.96 instead of 1.55 | Each collision had added two frames. |

| With contention | Before | After these steps |
| --- | --- | --- |
| `two_peaks` | No ordering | p99 3.9 s; after section 5, 2.9 s on another seed |
| `market` with full customers | Does not form | Forms in 53 s; p99 45 s. It offers more than the channel carries. |
| `campsite` | Does not form | Forms in 167 s, with 21 false suspensions; p99 7.8 s. After section 5, on another seed: 172 s, 14 and 3.1 s. |

Cost elsewhere, p99 before and after: `steady` 0.85, 0.84 (after section 6: 0.99, 0.84 and 0.84, where the first seed had 0.83 before); `neighbours` 0.97, 0.99; `noisy` 2.2 / 3.1 / 2.8 and 3.0 / 2.9 / 2.6; `multi_hop` 3.3 / 3.1 / 4.7 and 3.0 / 2.9 / 2.9, with formation 23 to 28 s and 25 to 39 s.

**A wrong guess:** that every gap used airtime. A flooder's own queue drops most of its datagrams, and `flood` went from 34 s to no convergence. Senders with unusually long gaps, and marked flooders, now supply no samples.

## 2. Customers

Light customers counted as members of other groups, so each of `arena`'s stalls got 1% of the channel. Their datagrams now have a reserved hint, and their airtime comes off the target first.
Arrival p99 fell from 16 s to 11 s on seed 1. Limiting that deduction to 30% gave 38 / 20 s, 50% gave 11.5 / 12.0 s, and 75% gave 11.4 / 10.5 s.

## 3. The bitrate

The transport's bitrate replaces the initial 1 Mbit/s. `camp` at 6 Mbit/s then had p99 1.3 s and arrivals within 4.0 s (one seed), against 3.7 / 24 s and 4.7 / 5.5 s.

| `arena`: formation; arrival p50 | Told 4 times too much | Told 4 times too little |
| --- | --- | --- |
| Each group measures its own trains | 167 / 157 s; 68 / 52 s | 60 / 63 s; 27 / 39 s |
| That, with more trains while a group has no sample | 126 / 123 s; 49 / 37 s | 51 / 55 s; 7.8 / 3.1 s |
| **Every group measures every train, and a lossy train may refute the model** | 26 / 34 s; 2.4 / 2.3 s | 60 / 36 s; 3.9 / 2.1 s |

With the right value it was 24 / 23 s and 2.8 / 1.9 s. The price is that a station needs no key to forge a train. It could also jam the channel.

A train during an overload looks up to 1.45 times too fast, because collided frames overlap. Discarding such trains left a test's estimate 1.5 times too slow, and keeping them 1.3 times too fast.
Their cross traffic is now reduced by half of the lost fraction, and they count as imprecise.

## 4. Access points

Stations transmitted during the access point's unacknowledged burst. Inferring the beacon from arrival times, and keeping turns and all other datagrams between the bursts, took `access_point` from
2.1 / 2.0 s to 0.94 / 0.91 s. The two parts were not measured apart.

| Turns take | `access_point`, p99 on two further seeds | 40 members with 50 ms of latency, p50 on three seeds |
| --- | --- | --- |
| Any time | | 0.80, 0.75, 0.80 |
| The whole window | 1.72, 0.96 | 1.07, 1.10, 1.05: late turns miss the beacon |
| **Its start, for as long as a burst** | 0.96, 1.32 | 0.80, 1.00, 0.82 |

In both slow runs the access point's buffer overflowed. A probe train is the likely cause; it was not traced.

## 5. Floods

A node on a saturated channel keeps to its fair share less its turns. It withheld twice their nominal airtime, which left 0.4 to 1% of the channel for repair while a stalled voter took hardly any turns.

| 13 flooders of 40, p99 in seconds | Seeds 1 to 3 |
| --- | --- |
| Before sections 1 to 4 | 19, 9.5 |
| After them | 22, 24, 20 |
| Mark flooders without waiting for the mean utilization | 19, 22, 25 |
| **Withhold 1.2 times the measured airtime of the own turns** | 11, 15, 13; as landed, 8.4, 15, 15 |
| 0.6 times | 13, 23, 15 |
| 1.2 times, and the early marks | 15, 19, 15 |

With 26 of 80 it gives 19 and 29 s, against 34 / 36 s before and a limit of 10 s. What remains is the onset: in the first second a server queues 0.14 s of airtime for the flooders, which its radio
sends in 5 s. Backpressure from the send queue, and a byte budget per member, are not built. An earlier prototype reached 7.7 s only with both, and with an oracle for the flooders.

## 6. `contention`

One group of 80, with sleeps of 15 s so that returns fall into 30 s of load. The limit is 1.2 s. Besides sync, the airtime of turns rises from 0.62 to 0.75 or 0.83 every few seconds, presumably
with a checkpoint's signatures, because the period may lag the demand by 18%.

| Change, cumulative | p99, seeds 1 / 2 |
| --- | --- |
| Before section 1 | 1.75 on seed 1 |
| After section 3 | 2.4 / 2.3 |
| A lone group repeats collided events at any load | 3.2 / 1.5 |
| The period lags by at most 5% | 2.7 / 1.04 |
| Symbols of 400 bytes | 1.12 / 1.03. Alone, after section 4: 1.9 / 1.8 |
| **Both only while collisions are observed** | 1.7, 1.12 and 1.8 on seeds 1, 3 and 4 |

The last row is worse than the one before it on seed 1, for a reason that was not traced. It keeps a channel without collisions from paying the overhead of short symbols. Later slot deadlines were not tried.

## 7. Quiet groups

These changes were designed with the rest. [Quiet groups](quiet-groups.md) has the measurements.

| Change | Expected gain | Risk |
| --- | --- | --- |
| A group goes idle once its payments are released, not at the block's end | 38 to 31 kB per payment among 30 | It hung one formation when applied to roster changes, so those keep the block's end. |
| A sleeper stays in the roster while the absent voters are at most half of `n - q`. It wakes under the same id, and its first event carries its payment and is its barrier. | At most 37% of a kitty's bytes, and one ordering in place of three after a wake | Half of the margin is left for silent departures and cheats. Each absent slot must be skipped by votes. The ledger needs an ordered notice, or it suspends the sleeper after 4 s, and a limit of 15 minutes. |
| A suspension that is due removes every announced sleeper in one change | Divides the remaining changes by about `n / 6` | |
| A checkpoint that changes no roster wakes nobody: its signatures go into events that exist anyway | 76 kB to 2 kB | A catch-up or refund that waits for it must still wake the group. Only one checkpoint can be pending, so the next roster change waits for it. |

Every invited member still votes. Seven voters among 30 were 4 to 5 times cheaper, but tolerate 2 cheats in place of 9.
Failure detection on demand failed: `ride` had p99 38 to 49 s, because the quorum was gone before anybody noticed.

## Open

| Subject | Finding |
| --- | --- |
| Twice `arena`'s load | Throughput falls from 6.7 to 4.7 purchases/s on one seed, and from 6.9 to 5.4 on another. Arrivals still take 17 to 27 s at p99 after 10 s of recovery. Customers' frames take a third of the channel, and their backoff factor stays near 1, because the groups yield and so hold the load at its target. A factor that grows with the customers' own part is the next thing to try. |
| Formation in a crowd | Slow, with false suspensions: 21 in `campsite` with contention, and 114 in `camp`, which had not converged after a drain of 30 s. Their cause was not traced. |
| Two tests of gossip depend on their seed | `events_reach_every_member_over_direct_links` failed on 4 of 12 seeds before this work and 3 of 12 after it. `members_of_a_full_group_keep_up_when_their_loss_triples` failed on 1 of 6 both times: a weak member lacked an old event for 8 s despite 13 pulls, and that harness has no sync. |
| Bursts | The fragments of one answer leave at once, and several servers can send the same one. That started each traced episode of collisions. |
| Fading | In a plane most neighbors are near the edge of range, so the delivery ratio may be low on an idle channel. The simulator has neither distances nor hidden terminals. |
| Unsigned signals | A station with many source addresses can hold the delivery ratio at 1/16, or send false trains to every group. |
