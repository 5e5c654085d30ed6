# Dozens of groups on one channel

**Status: a design. The figures are from prototypes with oracles in the simulator, on two seeds, or are marked as estimates.**

## Problems

| Symptom | Cause |
| --- | --- |
| With contention, `market` has p99 over 90 s, and `campsite` does not form. | A group infers the load from the frames that it decodes. With 60 to 93% of them colliding it estimated 22% loss and a free channel, and 14 kitties each took a share of 61%. |
| At 6 Mbit/s, `market` has p99 22 s at 15% airtime. | Probe trains are sent in proportion to a group's share, so in a crowd the estimate stays at 1 Mbit/s. |
| A sleep and wake among 30 costs 220 to 310 kB, and a requested checkpoint 76 kB. | Each is two roster changes or two orderings of otherwise empty events. |
| `busy_stall` has p99 6 to 14 s. | Spare repair takes the airtime that the longer period leaves for requests. |

## 1. One monitor per device

`ChannelMonitor` belongs to the device, and replaces each group's own estimate of foreign traffic. It sees every datagram, and gives each group and each customer the *offered load* and the bitrate.

**Invariant: the sum of what honest devices offer tends to the target utilization from any starting load, and every rate has a lower bound that no unsigned signal can pass.**

Each datagram gets one cleartext byte, the device's count of sent datagrams. Gaps in a neighbor's counts give its delivery ratio `d`, whether a frame faded or collided: both used airtime.
The offered load is the heard airtime divided by `d`, pooled over the neighbors with at least two frames in the window, each counted for at most an equal part. `d` is at least 1/16.
With the true ratio as an oracle, `campsite` with contention went from 68 and 107 s to 3.9 and 5.5 s, and `market`'s collisions from 62% to 18%.

The *load factor* is multiplied in each window by the square root of the offered load over the target, and is at least 1 and at most 32. It stretches every period and every retry timer: turns, pulls, sync, pings and customers' requests.
Failure detectors count in stretched time, so overload suspends nobody. Longer periods put more payments into each ordering, which is what keeps the throughput.
The window is the airtime of 64 frames, so a device that has just woken has a value within about 0.2 s; until then a customer takes the factor from the till's answer.

Open: a sender at the edge of range has a low `d` and looks busier than it is, which costs latency and not safety. The simulator has no hidden terminals.

## 2. The transport supplies the bitrate

`TransportProperties` gains an optional bitrate: the emulator's, a configured one, or the interface's multicast rate. With it, `market` at 6 Mbit/s had p99 1.8 and 1.7 s with no other change.

| The value is | Evidence | Response |
| --- | --- | --- |
| Too low | The heard bytes exceed what it could carry; or a train is faster | Raise it to that bound. |
| Too high | The own send queue grows, or neighbors' reports are late (today's saturation guard) | Lower it to the measured throughput. |
| Absent | | Probe trains, at a rate per device that does not depend on a group's share |

Test a value four times too high and four times too low, with contention.

## 3. Quiet groups

By arithmetic, `camp` offers 0.9 sleeps/s at 150 kB, 22 kB/s of idle traffic and 11 kB/s of payments: 22% of 6 Mbit/s. So sections 1 and 2 come first, and then these, each measured alone:

| Change | Expected gain | Risk |
| --- | --- | --- |
| A group goes idle once its payments are released, not at the block's end | 38 to 31 kB per payment among 30 | It hung one formation when applied to roster changes, so those keep the block's end. |
| A sleeper stays in the roster while the absent voters are at most half of `n - q`. It wakes under the same id, and its first event carries its payment and is its barrier. | At most 37% of a kitty's bytes, and one ordering in place of three after a wake | Half of the margin is left for silent departures. Each absent slot must be skipped by votes. |
| A suspension that is due removes every announced sleeper in one change | Divides the remaining changes by about `n / 6` | |
| A checkpoint that changes no roster wakes nobody: its signatures go into events that exist anyway | 76 kB to 2 kB | A catch-up or refund that waits for it must still wake the group. |

Every invited member still votes. Seven voters among 30 were 4 to 5 times cheaper, but tolerate 2 cheats in place of 9.
Failure detection on demand failed: `ride` had p99 38 to 49 s, because the quorum was gone before anybody noticed.

## 4. `busy_stall`

Spare repair is computed from the period without the customers' reserve, and per event rather than per chunk. A prototype of that gave p99 3.8 and 2.4 s in place of 9.4 and 6.0 s; no spare repair gave 1.8 and 2.5 s.
The limit of 1.5 s needs [light customers](light-customers.md), whose prototype had 1.2 to 1.3 s with repeat requests of 110 bytes.

## Order of work

1. The counter and the monitor, with a test of twice `arena`'s load and its recovery.
2. The transport's bitrate.
3. Spare repair, then the changes for quiet groups.
