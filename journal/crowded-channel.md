# A channel that many large groups fill

## Problem

[Bug 1500](bugs/bug-1500-congestion-outlasts-its-cause.md): congestion outlasted its cause. A temporary trace summed the bytes that all nodes offered, by class and second, beside
the senders' own estimates. It showed three causes. [Quiet groups](quiet-groups.md#many-quiet-groups-on-one-channel) has those in membership. All figures are simulated, with one run per seed.

## 1. Collisions looked like free airtime

In the bug's test the load rose from 0.7 to 3.3 times the channel within 7 s, while the senders' estimate of it *fell* from 0.67 to 0.28. Other groups' airtime counted at 0.8 unless
they were backlogged. A saturated channel delivers under 0.8, so it looked below the target of 0.68, and all six groups claimed the same slack. That caused collisions, which hid more.
The delivery ratio corrects for them only when a sender is next heard, seconds later.

| Six groups of 18 at 300 kbit/s, seeds 1 to 3 | Highest load of 2 s after the return | Idle after, s |
| --- | --- | --- |
| Before | 3.5, 3.2, 1.2 | Over 150, over 150, 90 |
| Others count at 1.0 | 1.1, 1.3, 1.6 | 90, 110, 90 |
| A falling total frees nothing, only changed proportions do | 4.6, 1.4, 1.9 | Over 150, 90, 100 |
| Both | 1.0, 1.3, 1.3 | 100, 100, 80 |
| The share is at most the group's part of the heard traffic, plus the slack | 1.3, 1.2, 1.7 | 90, 100, 80 |
| That, and pulls wait for four answers' airtime | 1.2, 1.0, 1.2 | Over 150, 120, 120 |
| Others count at 1.0, and shares grow far more slowly | 1.0, 1.2, 1.2 | 80, 110, 110 |
| **Turns count four times, the rest at 1.0** | 1.1, 1.1, 1.1 | 100, 90, 80 |
| That at 1.2, and each member's messages keep to an equal part | 1.5, 1.3, 0.9 | 100, 110, 90 |
| The chosen row with the changes to quiet groups | 0.9, 0.9, 0.8 | 30, 20, 30 |

The chosen rule needs no new state, and also acts when idle groups wake together. It raised the arrivals' p99 in `arena` from 2.6, 2.5 and 2.9 s to 3.7, 2.5 and 5.3 s, because a stall's
turns do not fill its part. So groups of up to eight count at 1.0, which gave 2.3, 2.4 and 3.3 s.

Groups that form take few turns, and their load still reached 2.1, 1.0 and 2.5, with formations of 80, 61 and 104 s. With other datagrams counted twice, a part released after at
most 0.8 s and section 3, it was 1.1, 1.2 and 1.2, with 62, 67 and 74 s.

## 2. The least charge starved repair and sync

Nine groups of 50 at 6 Mbit/s (`crowded_channel.toml`) never exceeded a load of 0.85, and still had not converged 65 s after a pause. Everything but turns had about a tenth of the channel.
Each datagram was charged at least 1.5 ms, to bound a lone group's datagrams per second. Against a tenth of the channel that left about 20 per second for all pulls, carries and symbols.
The least charge now shrinks with the group's fraction.

| Measured together with section 1 | Before | After |
| --- | --- | --- |
| `crowded_channel`, seed 1: formation, payments' p99, arrivals' p99 | 44 s, 29 s, 8 payments pending | 12, 2.5 and 10 s |
| Seed 2 | | 14, 3.4 and 16 s |
| `camp` for 90 s, seed 1: the same, and false suspensions | 56, 0.93 and 2.9 s; 24 | 33, 0.68 and 4.3 s; 4 |
| `neighbours` for 60 s, seed 1: p99 | 1.03 s | 0.94 s |

The runs of seed 1 counted every group's turns four times and its other datagrams at 1.2.

## 3. Every server claimed the stream's guarantee

Loss makes requesters turn to further servers. Six groups of 30 shared 1.5 Mbit/s at 5 transfers/s each, and about half of the members had 75% loss for 22 s, between two pauses.
Each group then had three to four servers, and the load stayed near 1.15 against shares of 0.74 in all. The servers of the last 3 s now divide the stream, as far as other groups use the channel.

| Seeds 1 and 2 | Payments' p50, s | p99, s | Arrivals' p50, s |
| --- | --- | --- | --- |
| Before | 20, 15 | 64, 57 | 49, 47 |
| **Servers divide the stream** | 6.8, 4.9 | 48, 52 | 40, 38 |
| Each other server counts twice | 13, 14 | 66, 61 | 47, 50 |
| The chosen row, and the loss is averaged over 4 s | 6.0, 9.1 | 47, 58 | 38, 46 |
| That, and turns leave the stream no extra airtime | 8.1, 9.8 | 76, 86, not converged | 72, 78 |

## 4. Counting more only after collisions

Section 1's factors left `campsite` slow ([bug 1593](bugs/bug-1593-quiet-groups-leave-airtime-unused.md)). They now grow from 1 to their full values as the delivery ratio drops 15 to 30% below its
usual value, and decay with a time constant of 10 s. The usual value is at least 0.8, so lasting collisions do not become usual. A trigger on the offered load was not built: `campsite` is slow
just when several groups fill the channel.

| Seed 8820001 | Always | After collisions |
| --- | --- | --- |
| `campsite`: p50 and p99, s; formation, s | 2.4, 7.9; 76 | 0.84, 2.2; 98 (90 s of load) |
| `crowded_channel`: p99, and the arrivals' p50 and p99, s | 4.0; 10.7, 15 | 3.1; 9.5, 19 |
| `festival_channel` for 60 s: p50 and p99, s; airtime | 0.46, 1.26; 43% | 0.43, 1.15; 47% |

When nine groups of `crowded_channel` wake together, each holds half of the channel, and the offered load is 1.6 for one second. The level is then 1 within that second.

## Result

At `e80cadb9`, which also has other changes to quiet groups and catch-up:

| Scenario | Seeds | Result |
| --- | --- | --- |
| The bug's test | 1 to 10 | Idle 20 to 40 s after the return |
| `festival_channel` for 60 s | 1 | p99 0.89 s; arrivals 2.4 s |
| `crowded_channel` | 1 to 3 | Converges. The p99 is 5.0, 5.7 and 4.7 s against a limit of 3, and that of arrivals 18, 24 and 18 s. |
| `camp` for 90 s | 1 | p99 0.65 s; arrivals 1.6 s; no false suspension |
| `arena` for 60 s | 1 to 3 | Arrivals' p99 2.3, 2.7 and 3.4 s |

## Costs and open points

- **The later rules slow `crowded_channel`,** which has no collapse for them to prevent. On seeds 1 and 2, the p99 was 2.2 and 4.7 s without them, 5.4 and 4.8 s with other datagrams counted twice
  and the earlier release, and 4.6 and 5.8 s with section 3 too. The arrivals' medians were 8.4 and 8.8, 9.6 and 9.4, and 10.3 and 12.2 s.
- **`campsite` is slower.** It has no contention, so claiming too much cost nothing there. On seed 1 with 90 s of load and the changes to quiet groups, the p50 and p99 were 0.86 and 2.1 s with
  the old rules, and are 1.6 and 6.7 s at 34% airtime. Formation takes 93 s instead of 66. Factors of 2 and 1.5 gave 1.4 and 5.7 s. A quiet group probably fills only part of its share.
  Section 4 is the later fix.
- Beside 30 small groups that use 90% of the target, a burst now gets the remaining 10% instead of over 25%, and the unit test of that surplus was replaced. `arena`'s figures above measure this for stalls.
- The offered load is not bounded by construction. Members that start to send together each have one free datagram, and the scenario of section 3 still reaches 1.2 to 1.3 for seconds.
- That scenario needs about 50 s to recover. Its turns grow to 1,600 bytes and its period to 4 s, with over two symbols for each chunk of an event.
- `two_peaks` had a p99 of 1.5 s in 40 s of load on seed 1. A lone group's rules did not change.

**Wrong guesses:** that pulls were too frequent, that messages needed a lower limit, and that the festival's channels failed as the bug's test does. At 6 Mbit/s the simulator showed starvation, not collisions.

## Recheck on the corrected emulator

[Bug 2501](bugs/bug-2501-emulator-made-collisions.md) made most collisions of the real runs. The rules above were chosen in the simulator, which never had that bug, but the real runs had prompted and confirmed them.
So each was switched off in a temporary build of `5d19c8bd`. Cells are one run per seed.

- **T:** turns count four times. **P:** other datagrams count twice, with the release after 0.8 s. **C:** the least charge shrinks. **S:** servers divide the stream.

| Real: `one_channel.sh` for 50 s, 80 nodes per core, seeds 1 and 2 | p50, s | p99, s | Never final | Airtime, % | Collided, % | Cores busy, % |
| --- | --- | --- | --- | --- | --- | --- |
| All rules | 2.2, 1.5 | 10.6, 6.2 | 0, 0 | 35, 34 | 5.6, 4.5 | 92, 80 |
| Without P and S | 1.8, 1.3 | 3.7, 4.1 | 0, 0 | 33, 32 | 4.6, 3.4 | 84, 75 |
| Without all four | 4.3, 1.4 | **77**, 3.7 | **640**, 0 | 56, 38 | 11.2, 5.6 | 93, 81 |

The host was shared and its speed varied. Nodes of 0.5.0, which have all the rules, had a p99 of 3.9 s on seed 1 in a run of 70 s, so only the collapse exceeds the noise.

| Simulated: `crowded_channel`, seed 1 | p99, s | Arrivals' p50, s | Collided frames | Converged |
| --- | --- | --- | --- | --- |
| All rules | 3.5 | 10 | 5,634 | Yes |
| Without P and S | 4.7 | 13 | 10,347 | Yes |
| Without C | 24 | 59 | 1,893 | No |

| Simulated: bug 1500's outage, in which each returner pays, seeds 1 to 3 | Arrivals' p50, s | Converged |
| --- | --- | --- |
| All rules | 32, 17, 18 | 3 of 3 |
| Without T | 54, 33, 44 | 2 of 3 |
| Without P | 17, 50, 18 | 2 of 3 |

| Simulated: section 3's loss without its pauses, seeds 1 and 2 | p50, s | p99, s | Collided frames |
| --- | --- | --- | --- |
| All rules | 8.5, 9.4 | 31, 36 | 1,653, 1,660 |
| Without S | 11.4, 7.5 | 34, 30 | 2,760, 1,941 |
| Without P | 7.9, 7.3 | 29, 31 | 1,586, 1,491 |

**No rule only answered the artifact, so none was deleted.** T and C are needed. P and S together nearly halve the collisions of `crowded_channel`, but neither shows a consistent gain in latency by itself, and both real runs were faster
without them. They are the ones to try again, with more seeds on an idle machine.
