# Where the time goes

**Questions for the corrected harness.** On 16 machines: does the tunnel between machines add false collisions, what is 0.5.0's p99 without the
emulator's artifact, and what do the later changes gain? On 48 machines: how do 0.5.0 and the new code compare on the same hosts at the same time? At full size: does every payment become final, and what sets the p99?

**Questions that one machine cannot answer.** On a festival's crowded channels, is the slowest payment's time spent in the machines or on the radio?
Does the fix of bug 1500 hold on real processes, with faults? After the full run: do its slowest channels also fail with half as many nodes per core, and is commit 19f266c2 the cause?

All runs are `festival.toml` on virtual machines of 8 cores, whose speeds differ by up to a factor of 2. Each column is one run, and `huddle-bench merge` [prints its figures](../docs/site.md#where-the-time-goes).
The machine time allowed one full run, on 1,120 cores instead of the 2,048 that the size needs. So the runs before it have six channels, three of them with a peak group.

| | Before (80950f86) | After the first two fixes (as in 8a75ba0c) | **Full size** (0f882d9f) |
| --- | --- | --- | --- |
| Processes, groups, machines | 3,787, 120, 16 | The same | 60,889, 2,000, 140 |
| Load, seed | 120 s, 8401 | The same | 300 s, 8402; a partition, a power loss and a destroyed machine |
| Nodes per core | 23 to 37 | The same | 28 to 82 |
| **Limit:** least time of a payment | 0.15 s | 0.15 s | 0.16 s |
| **Undisrupted payments: p50, p99** | 5.1, 218 s | 0.97, 4.6 s | **1.02, 117 s** |
| Of peak groups | 5.3, 218 s | 0.98, 4.7 s | 1.02, 117 s |
| Of kitties | 1.8, 161 s | 0.79, 5.1 s | 1.7, 139 s |
| Of stalls | 0.86, 157 s | 0.44, 1.7 s | 0.69, 80 s |
| Mean of the slowest 1%: until accepted, until final at the payer, then at the payee | 0.03, 170, 50 s | 0.01, 5.2, 1.0 s | 0.2, 159, 33 s |
| Accepted and never final | 13,300 | 0 | 4,998 |
| Formation: delay of half, 90% and the last of the machines | 121, 256, 271 s | 1.4, 2.1, 2.6 s | 2.6, 9.3, 47 s |
| Load: the same | 86, 112, 112 s; 13 incomplete | 1.2, 1.4, 1.5 s | 86, 117, 122 s; 121 incomplete |
| Closing: the same | 30, 40, 40 s; 8 incomplete | 2.2, 2.2, 2.3 s | 35, 42, 48 s; 98 incomplete |
| Load and closing, by group | 1.3, 66, 122 s; 1.4, 39, 85 s | 0.6, 1.3, 2.4 s; 0.9, 2.9, 26 s | 3.0, 50, 190 s; 2.4, 32, 161 s |
| A node's time under load: computing (of which sending) | 1.37% (0.02) | 0.78% (0.005) | 0.85% (0.016) |
| Waiting for a core, for the disk, for the radio | 4.6, 1.5, 92.5% | 0.2, 0.2, 98.8% | 7.3, 0.9, 90.9% |
| Median channel: airtime, collided frames | 49%, 24% | 21%, 3% | 32%, 28% |
| Overloaded machines | 13 | 2 | 93 |
| Slowest 1%: on an overloaded machine, on a congested channel | 100, 100% | 99, 0% | 100, 100% |
| All payments: the same | 100, 99% | 46, 0% | 98, 35% |

The limit is the radio's delay for the least number of message phases, plus the airtime of a quorum's frames with ideal repair. A delay counts from the last scheduled join, payment or dissolution, and
ends with the run for an incomplete machine. The shares of a node's time cover the whole load, not only the time until 90% had finished. Waiting for the radio includes having nothing to do.
The full run's stages and causes include the disrupted groups.

## Why the last were last

- **Six channels, after the fixes:** a slower machine. Two machines had syncs of 54 and 102 ms at p99, and lost 12 and 28% of their time to the host in one sample.
- **Full size:** overloaded machines and congested channels together. Every channel had a member on an overloaded machine, so the run does not separate them.
  The placement gave machines 225 to 653 nodes. All 54 with over 500 were overloaded. On 69 of 100 channels over 20% of the frames collided.
  The median channel carried 66 kB/s of turns and 45 of repair data, beside 51 of sync and 18 of pulls.

Three of the slowest channels whose machines had waited least for a core then ran alone, at 29 nodes per core. Four of the eight machines still counted as overloaded in both runs.

| Slowest payment, s | Channel 2 (peak) | Channel 60 | Channel 91 | p99 of all three | Never final |
| --- | --- | --- | --- | --- | --- |
| In the full run | 167 | 126 | 252 | | |
| Alone | 38 | 2.4 | 5.7 | 23 | 0 |
| Alone, without 19f266c2 | 18 | 2.5 | 9.3 | 5.9 | 0 |

The same load does not collapse there, so the machines set it off, but the protocol amplifies it ([bug 1592](bugs/bug-1592-slow-devices-congest-a-crowded-channel.md)).
The commit stays: one run each has it worse on one channel and better on another, and it [helps under heavy loss](crowded-channel.md).

## What stands in the way

The median is 6 times the limit, and the best p99 is 31 times. Nodes mostly wait, so what remains is coordination.

1. **A slow machine seems to become congestion.** Its members fall behind together, and their pulls and syncs collide with other groups' turns. The offered load is not bounded by construction.
2. **Quiet groups are not quiet.** At 0.1 payments/s per group, a kitty's node syncs 1.8 times per second, and takes 0.8% of a core. That sets both the base load of a channel and the machines that a run needs.
   [Spacing their turns](quiet-groups.md) saved 16 to 24% of the events, and failed bug 1500's test.
3. **A peak group's period** is 240 ms at this bitrate, to [limit its CPU time](cpu-shortage.md). It still takes 4.7% of a core.

**Wrong guess:** that machines which were 23% busy at 30 nodes per core would bear 54. The placement made it up to 82.
