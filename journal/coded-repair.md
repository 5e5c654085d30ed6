# Repairing loss on a shared channel

## Problem

At 20% loss, 16 of 80 receivers miss each frame, and each misses different ones. An event cannot be cited until all its
ancestors are held, so every loss stalls its receiver. A sizing model gave p99 8.6 s with retransmission on request, and
1.5 s with random linear coding, but it assumed that receivers know the length of what they lost and that nobody lies.

The [last two sections](#one-rule-for-rate-and-window) have the present rule for the rate and the window. The budget, the lag reports, the mode for
fades of the sections before them no longer exist.

Unless noted, figures are p50/p99 in ms from gossip and ordering alone on the radio model: 80 voters, no entries,
1 Mbit/s, 20% loss, 67% airtime, one seed, 20 s.

## Symbol size

| Option | Outcome |
| --- | --- |
| 16- or 32-byte symbols, as in the model | Not built. Every frame then needs a coverage list with lengths, which costs about what the padding of larger symbols does (9 bytes per frame, by arithmetic). |
| One symbol per whole event; events over twice the mean are sent three times | First version. Fine for honest load. One flooder of 5 that sent 600-byte events once each gave p99 14 s in the full simulator, because every loss needed a request. |
| That, with three other voters repeating a long event | p99 754 ms with 1 flooder of 5, but four times the bytes for each long event. |
| Chunks of 104 bytes, with counts in the coverage list only if some event has more than one | Chosen. p99 459 ms in that test, and no special case for long events. |

## Repair rate

With symbols per event = surplus × loss / (1 − loss):

| Surplus | 1.5 | 1.9 | 2.4 | 3.0 | 3.6 |
| --- | --- | --- | --- | --- | --- |
| Latency | 830/1222 | 713/972 | 676/861 | 666/829 | 691/863 |
| Period, ms | 257 | 249 | 253 | 268 | 284 |

The first guess of 1.9 was too low: decoding ends only when a receiver's whole backlog clears, so the tail behaves like
a queue's busy period. One factor did not fit other losses either. At 5% loss 2.4 gave p99 904 and 5.0 gave 750; at 50%
loss 1.6 gave 1620 and 2.2 gave 1349. Five voters wanted more still (2.4: 439, 4: 301, 8: 270), since a stall costs a
round trip and bytes cost little. Hence a linear term plus a square-root term that grows with round trip over period.

Windows of 20, 32 and 48 events gave p99 971, 972 and 1037 at surplus 1.9.

## Failures

- **Congestion collapse.** The first version had no budget for requests. At 80 voters it filled the channel within
  seconds and ordered nothing: 104 requests and 324 retransmissions per event. A group-wide bucket, charged by overheard
  traffic, with a guaranteed share each, fixed it.
- **Unreadable coverage.** Two bits per sequence fail when sender and receiver are two events apart. At 50% loss nearly
  every repair section became unreadable and the group stopped. The sender now derives the width from its own view.
- **Loss measured from verified events** read 0% on three hops, because verification stalls exactly when loss is high.
  The repair rate fell to its minimum. Missing and waiting events now count.
- **A mean round trip** grew to 2.4 s during stalls and slowed every retry. It is now a median, capped at 1.5 times the
  shortest sample.
- **Collisions** (5% of frames lost by all, 250 ms links): 2276/4006. Covering the sender's previous event instead of the
  one in the same frame, together with a window that stays wide after a lag report, gave 2072/2728.

- **Fading** (`fading.toml`, full simulator) stays far from its 4.5 s target. After the surplus was lowered for the plain
  radio, p99 went from 9.9 to 44 s. Four times the surplus while many neighbours lag gave 7.5 s, six times gave the same,
  and dropping the extra symbol per lag report gave 9.7 s. Decoding is all or nothing, so a second fade delays the
  events of the first.

## Unequal receivers, collisions and fades

Gossip and ordering alone at 150 transfers/s, p50/p99 in ms.

| Case | Change | Before | After |
| --- | --- | --- | --- |
| 10 of 80 members at 60% loss | Serve the highest affordable loss instead of 1.5 times the median | 3453 at p50 | 1462 at p50 |
| 5% collisions, 50 ms links | Cover both events when a voter's arrive together | 1436/2425 | 1196/1801 |
| 250 ms links, independent loss | A window of 0.6 round trips, with the period's new guard | 2086/3953 | 1748/2118 |
| Fading radio | The period's new guard; the decoder also uses events that left its window | 5635/16385 | 3322/6177 |
| Fading radio | A turn's symbols in a second frame, which also covers its event | 3567/6029 | 3226/6372; dropped |
| Fading radio | Surplus factor 2.5, 3 or 5 instead of 4; a window of 5 fades | 6029 to 7199 at p99 | 7694 to 9280; dropped |

Fading is bound by two things. Three to four symbols per event make the period 600 to 700 ms. And every block has about
four collided events, each a period late, whose slots need the voted rule: without collisions p99 is 4631.

The first bound on a needy neighbor's cost assumed that only the voters that it hears would serve it. A member that claims
to hear 4 of 24, and is heard by all, raised every voter to 12 symbols. The bound now uses the sender's own range too.

## Wrong repair data

Four of 80 voters start to corrupt one byte of each symbol and retransmission; the run covers the next 10 to 15 s.

| Response to a decoded event that does not verify | Latency |
| --- | --- |
| Request the doubtful events, audit the symbols, decode again without the culprits | 1894/14391 |
| Set aside every used symbol that covers the event, and decode again from the surplus | 1040/9855 |
| Track which symbols produced each solution and set aside only those; keep unverified retransmissions out of the decoder meanwhile | 721/924 |

Restarting the decoder and requesting everything, the first version, gave p99 7.7 s with 1 cheat of 5. Two mistakes made
honest senders look guilty: they passed on decoded events before verifying them, and a relay could flip a padding bit
without breaking the signature. Now only first-hand or verified encodings are passed on, and a second-hand encoding is
derived again locally.

## Repeating a collided event

Figures are p50/p99 in ms from `huddle-bench sim`, one run each.

| Scenario | Change | Before | After |
| --- | --- | --- | --- |
| `steady.toml` with 5% collisions, 30 s | The creator repeats an event that no coverage names within a round trip | 1175/1936 | 860/1531 |
| `fading.toml`, 40 and 50 s | A turn's symbols in a second frame | 3489/6277 | 2841/6610 |
| `fading.toml`, 50 s, another seed | A window of nine fades instead of three | 2841/6610 | 2860/5131 |
| The same | Surplus factor 1.8 or 2.5 instead of 4 | 2860/5131 | 3156/7005 and 3286/8570; dropped |
| The same, after other changes | No extra symbols for lag reports | 2867/6216 | 2757/5285 |
| `fading.toml`, 120 s, two seeds | Surplus factor 5.5 instead of 4 | 2958/6219, 2911/6001 | 2970/5425, 2865/4922 |

Coverage acknowledges an event sooner than a citation, which the creator must first verify. Repeats start only once collisions
are observed, because a queue delays every acknowledgement at once.

The second frame had been dropped earlier, because the fades hid its gain. The guess that fewer symbols would pay through a
shorter period was wrong again: the period barely shrank, and requests grew fourfold.

`fading.toml` still misses its p99 of 4.5 s: two fresh seeds gave 3021/6001 and 3061/5229 at `895a6de`.
The median is about three link delays and 2.4 periods of 0.8 s. The tail is single
members that stay 2 to 3 s behind after a long fade, since decoding yields nothing until it has made up for all of it. Short runs
understate that tail.

## One rule for rate and window

With half of the 20% loss from collisions and half from 100 ms fades (`noisy.toml`), the window was shorter than many fades, requests did the repair,
and p99 was 25 s on real processes. `3c1be1e` replaces the modes with [one formula](../docs/protocol/gossip.md#coded-repair) of the measured loss and
burst length. Figures are p99 in ms from the simulator at 80 members, mostly with one seed and in shortened runs.

| Change | With | Without | Decision |
| --- | --- | --- | --- |
| A turn is split into an event frame and a repair frame; `noisy.toml` | About 2200 | About 2600 | Dropped: under 802.11 contention it collapsed, with p50 10 s. |
| The same; collisions only | 1427 | 1753 | Dropped with it |
| The creator repeats a collided event; collisions only | 1753 | 5837 | Kept |

`BURST_LENGTH_SCALE` (1.0) and `WEAK_MEMBER_FACTOR` (1.38) were chosen by sweeps.

| Failure | Fix |
| --- | --- |
| Coverage with 1 or 2 bits per sequence made repair data unreadable. | At least 4 bits |
| Estimating fades from the run lengths of losses failed. | A fade is the silence around a lost event, less the usual silence, which an access point's beacons cause. |
| Queueing delay was misread as collisions, since both delay the acknowledgement. | Receivers count the repetitions that were needless, and voters stop repeating while those are common. |
| The repair rate exploded after a heal. | It grows by at most 25% per period. |

## Feedback of the deficit

With five of 80 members at 60% loss, those five had p99 20 to 40 s or never caught up. The rate followed their measured loss, which took 10 s to
rise: they reported every fourth turn, and 40% of that arrived. By then they had missed eight turns of some voter, so they misread every coverage list, and their
decoders overflowed. At 1.38 times the needed rate a decoder gains only 0.2 equations per event, and never makes up for that.

Figures are p99 in ms of two seeds, simulated with 80 members and 40 to 60 s of load.

| `weak_members.toml` | All | Between healthy members |
| --- | --- | --- |
| Coverage is also read relative to earlier coverage, and pulls leave out events that have an equation | 39841, 31207 | 3523, 3076 |
| That, with 1.6 times the needed rate | 34928, 20484 | 7516, 3238 |
| Instead, the deficit is reported, and served within 160 events | 3767, 2866 | 3249, 2714 |
| That, and the window grows by the deficit | 2103, 2368 | 1788, 2155 |
| That, within 80 events, and 1.15 times the needed rate (chosen) | 2189, 1670 | 1523, 1420 |

The floor between healthy members is about 1.3 s. A member that gets 40% of the frames needs at least 1.5 symbols per event, which makes a turn 1.4 times as long.

In `noisy.toml` about every seventh block came two periods late. One event in a hundred collides twice, and then arrives while the voters pass its slot.

| `noisy.toml` without churn | p99 |
| --- | --- |
| Before, except that collisions no longer lengthen the period | 2877, 2632 |
| Symbols in every third turn, to save coverage lists | 3126, 2856: dropped. Coverage also reveals collisions. |
| Two copies of a repetition, and the deficit | 2706, 2579 |
| That, after 1.0 instead of 1.2 round trips | 2443, 2641 |
| That, with symbols in a second frame | 2513, 2516 |
| That, covering 32 voters per frame | 2334, 2560 |

The differences of the last rows are within the noise. The second frame was kept for `fading.toml` (4640 and 4878, against 7049 and 16790), and the limited coverage
for its shorter list and lower CPU time. It covers a random range, because behind an access point all senders would pick the same latest speakers.
Spacing the symbols evenly over the roster gained nothing on the plain radio (821 and 830, against 824 and 842).

Behind an access point nearly every block had a collided event, repeated two beacons later. Frames are scarce there and bytes are not. With 1.5 symbols in each turn,
p99 over 12 s fell from 3072, 5377 and 4214 to 1796, 1375 and 2588.

### What the deficit broke

Members that return from an outage have a large deficit too. In `failure_at_peak.toml` they raised the rate to 3 symbols per event and the period from 0.27 to 0.9 s,
which starved their own sync. The first trials had covered only scenarios without outages.

| Attempt | Outcome |
| --- | --- |
| Serve a deficit up to 80 times the square of the needed rate | `weak_members.toml` had p99 3.8 to 42 s on six seeds, because the limit rose too late. |
| Serve it up to the loss beyond the median in 800 events (chosen) | 2.1 to 3.2 s on the same seeds |

Neither ended the high rate, which had a second cause. A returner verifies old events of voters that it has not heard yet, and so reported that it hears a quarter
of the roster. Holding that estimate for eight periods after an outage did not help, and `multi_hop.toml` then formed in 26 to 46 s. Now a node that is behind
counts the neighbors that take turns or that it has heard before, and takes a quorum of them for the whole roster. A shortened `mass_return.toml` then cleared its
backlog in 17 to 24 s instead of 29 to 37 s (three seeds, with other changes to sync in between).
