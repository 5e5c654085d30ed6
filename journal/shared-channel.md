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

**Invariant: a group's share is a function of the present estimate, and no unsigned signal lowers it by more than a factor of 16.** So no state has to unwind after an overload.

On a broadcast medium each datagram gets one cleartext byte, the device's count of sent datagrams. Gaps in a neighbor's counts give its delivery ratio `d`, whether a frame faded or collided: both used airtime.
A neighbor's last count is kept for 2 s, and a gap counts as at most 16. `d` is pooled over the last 64 gaps, of which one neighbor supplies at most an equal part. Without new gaps it keeps its value for 2 s.
The offered load is the heard airtime divided by `d`.

**Today's scheduler takes that load in place of the heard foreign traffic,** and so lengthens the periods. Longer periods put more payments into each ordering, which is what keeps the throughput.
With the true ratio as an oracle, that took `campsite` with contention from 68 and 107 s to 3.9 and 5.5 s, and `market`'s collisions from 62% to 18%.

The retry timers that the scheduler does not grant, which are the customers', are multiplied by the offered load over the target, from 1 to 16. A device that has just woken has an estimate after about 0.2 s,
and until then uses the wait in the till's answer. Failure detectors are unchanged: they already count rounds and blocks, which stretch with the period.

## 2. The transport supplies the bitrate

`TransportProperties` gains an optional bitrate: the emulator's, a configured one, or the interface's multicast rate. With it, `market` at 6 Mbit/s had p99 1.8 and 1.7 s with no other change.

The supplied value is only the initial estimate. Probe trains correct it in both directions, and today's saturation guard bounds it.

Trains belong to the channel and not to a group. A cleartext flag marks them, so every device measures every train. A voter sends one only if it has heard none for 4 s and a random delay,
and its estimate has too few samples or is four minutes old. That is at most 1.5% of the airtime, however many devices there are.

Test a value four times too high and four times too low, with contention.

## 3. Quiet groups

By arithmetic, `camp` offers 0.9 sleeps/s at 150 kB, 22 kB/s of idle traffic and 11 kB/s of payments: 22% of 6 Mbit/s. So sections 1 and 2 come first, and then these, each measured alone:

| Change | Expected gain | Risk |
| --- | --- | --- |
| A group goes idle once its payments are released, not at the block's end | 38 to 31 kB per payment among 30 | It hung one formation when applied to roster changes, so those keep the block's end. |
| A sleeper stays in the roster while the absent voters are at most half of `n - q`. It wakes under the same id, and its first event carries its payment and is its barrier. | At most 37% of a kitty's bytes, and one ordering in place of three after a wake | Half of the margin is left for silent departures and cheats. Each absent slot must be skipped by votes. The ledger needs an ordered notice, or it suspends the sleeper after 4 s, and a limit of 15 minutes. |
| A suspension that is due removes every announced sleeper in one change | Divides the remaining changes by about `n / 6` | |
| A checkpoint that changes no roster wakes nobody: its signatures go into events that exist anyway | 76 kB to 2 kB | A catch-up or refund that waits for it must still wake the group. Only one checkpoint can be pending, so the next roster change waits for it. |

Every invited member still votes. Seven voters among 30 were 4 to 5 times cheaper, but tolerate 2 cheats in place of 9.
Failure detection on demand failed: `ride` had p99 38 to 49 s, because the quorum was gone before anybody noticed.

## 4. `busy_stall`

Spare repair is computed from the period without the customers' reserve, and per event rather than per chunk. A prototype of that gave p99 3.8 and 2.4 s in place of 9.4 and 6.0 s; no spare repair gave 1.8 and 2.5 s.
The limit of 1.5 s needs [light customers](light-customers.md), whose prototype had 1.2 to 1.3 s with repeat requests of 110 bytes and a target utilization of 80%.

## Order of work

1. The counter and the monitor, with a test of twice `arena`'s load and its recovery.
2. The transport's bitrate.
3. Spare repair and early idle, which `arena` needs too, then the other changes for quiet groups.

## Review

The design referee, a model, found these by argument and arithmetic, and ran nothing. The text above has the repairs, which nobody else has checked.

The first draft had a *load factor* from 1 to 32. Each window multiplied it by the square root of the offered load over the target, and it stretched every timer. No prototype measured it: the oracle scaled
the scheduler's input. The first four rows removed it.

| Counterexample in the first draft | Repair |
| --- | --- |
| `busy_stall` offers about 74%, mostly requests and events that no timer reduces. Above the target of 68% the factor rises to 32, although the channel carries that load. | No integrator |
| A loop with a gain of 0.5 per window oscillates once its effect takes three windows, or 0.6 s. A stretched period is longer than that. | The same |
| Devices multiply their factors by the same value, so a newcomer at 1 never converges with a neighbor at 8. With unequal estimates they drift to 1 and 32. | Shares come from the fluid server. |
| At 32, a silent voter is reported after 23 s, and forged gaps can cause that. The ledger's rule for suspension cannot read a local factor at all. | Failure detectors are unchanged. |
| Among hundreds of senders few have two of 64 consecutive frames, except those that send bursts. A device that has slept sees large gaps, and one that decodes nothing sees a free channel. On unicast media every datagram to another device is a gap. | Counts last 2 s, gaps are limited, `d` is held, and the counter is for broadcast only. |
| With a bitrate four times too low, senders keep below it, so the heard bytes never exceed it. Trains ran only without a value. | Trains always run. |
| One train per device every four minutes takes 20% of the airtime among `camp`'s 800 devices. | One budget per channel |

**Open:**

| Subject | Finding |
| --- | --- |
| Stability | The estimate and the periods still form a delayed loop. The oracle's runs converged, but had no estimation error. Test twice `arena`'s load with the real counter first. |
| The target | It is 68 to 76%, and with contention latency held only up to about 50%. The oracle alone left `market` at 62 and 50 s. |
| Fading | In a plane most neighbors are near the edge of range, so `d` may be low on an idle channel. That costs latency. The simulator has neither distances nor hidden terminals. |
| Unsigned signals | A station with many source addresses can hold `d` at 1/16, or send false trains to every group. It could also jam the channel. |
| Sleepers in the roster | Among 20, three sleepers and four silent voters stop the group until one returns. Today it survives six silent ones. A renewal waits for the sleepers too, and groups of up to six gain nothing. Build this only if `camp` misses its limits without it. |
