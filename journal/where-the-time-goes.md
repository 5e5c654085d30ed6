# Where the time goes

**Questions that one machine cannot answer.** On 16 machines: does the tunnel between machines add false collisions, and what is 0.5.0's p99 without the emulator's
artifact? On 48: how do 0.5.0 and the new code compare on the same hosts at the same time? At full size: does every payment become final, and what sets the p99?

All runs are `festival.toml` on virtual machines of 8 cores, whose speeds differ by up to a factor of 2. Each column is one run, and `huddle-bench merge` [prints its figures](../docs/site.md#where-the-time-goes).

## Full size

Both runs had 60,889 processes in 2,000 groups, seed 8402 and 300 s of load. One machine was cut off for 30 s, one lost power and one was destroyed.
**They differ in the harness, the product and the number of cores, so they do not show the product's gain.** The earlier driver also omitted some slow payments (bug 2504).
In the later run the emulators got the 100 machines that had lost least time to their hosts in a probe of 12 s. No machine was left out.

| | 0.5.0 (0f882d9f), earlier harness | **36f3360c** |
| --- | --- | --- |
| Machines; most nodes per core | 140; 82 | 256; 42 |
| **Limit:** least time of a payment | 0.16 s | 0.16 s |
| **Undisrupted payments: p50, p99** | 1.02, 117 s | **0.95, 4.5 s** |
| Of peak groups | 1.02, 117 s | 0.98, 4.4 s |
| Of kitties | 1.7, 139 s | 0.71, 7.1 s |
| Of stalls | 0.69, 80 s | 0.46, 3.1 s |
| Disrupted groups included | | 0.97, 6.2 s |
| Mean of the slowest 1% of all: until accepted, until final at the payer, then at the payee | 0.2, 159, 33 s | 2.0, 11.7, 4.5 s |
| Accepted and never final | 4,998 | 132, of which 80 in groups with a quorum |
| Groups that did not close | 23 | 4, whose sole till was on the destroyed machine |
| Formation: delay of half, 90% and the last of the machines | 2.6, 9.3, 47 s | 2.5, 5.2, 26 s |
| Load: the same | 86, 117, 122 s; 121 incomplete | 1.2, 6.3, 118 s; 36 incomplete |
| Closing: the same | 35, 42, 48 s; 98 incomplete | 2.4, 4.3, 42 s; 1 incomplete |
| Load and closing, by group | 3.0, 50, 190 s; 2.4, 32, 161 s | 0.7, 1.9, 118 s; 1.5, 5.3, 100 s |
| Cores under load until 90%: computing, kernel, disk, taken by the host, idle | | 18, 9, 3, **14**, 55% |
| A node's time under load: computing (of which sending) | 0.85% (0.016) | 0.79% (0.010) |
| Waiting for a core, for the disk, for the radio | 7.3, 0.9, 90.9% | 0.9, 0.4, 97.8% |
| Median channel: airtime, collided frames | 32%, 28% | 22%, 7% |
| Overloaded machines | 93 | 173 |
| Slowest 1% of all: on an overloaded machine, on a congested channel | 100, 100% | 100, 8% |
| All payments: the same | 98, 35% | 95, 1% |

The limit is the radio's delay for the least number of message phases, plus the airtime of a quorum's frames with ideal repair. A delay counts from the last scheduled join, payment or dissolution, and
ends with the run for an incomplete machine. Waiting for the radio includes having nothing to do. A machine counts as overloaded by [its waits, timers and syncs](../docs/site.md#reading-the-report); none used over 39% of its cores for the run.

### Why the last were last

- **Machines that their hosts paused.** The median machine lost 11% of its time, and the worst 59%. Syncs took up to 423 ms at p99.
- **A paused emulator makes false collisions.** Over the 100 channels, the excess of collisions correlates with the time that the emulator's machine lost (r = 0.91).
  81% of the kitties' slowest 1% and 60% of the stalls' were on a congested channel, against 5 and 4% of their payments.
- **Peak groups.** The four with an excess of at most 3 points had a p99 of 2.3 to 2.5 s. The other undisrupted ones, with 4 to 11 points, had 3.6 to 10.3 s.
- **Never final, in groups with a quorum** ([bug 1592](bugs/bug-1592-slow-devices-congest-a-crowded-channel.md)). The driver does not record whether these failed with a reason or stayed pending.
  - 65 were in the two disrupted peak groups, which also refused 52 payments as `unknown_account`. The slowest in one of them went to a member that was still joining.
  - 14 were purchases, 13 of them on one channel where 41% of the frames collided. They may have lapsed.
  - One was a kitty's payment to a member that had started to join 14 s before, on a channel with 27%.

## Smaller runs on the corrected harness

Six channels, three of them with a peak group, and 120 s of load. In none did a payment stay unfinished. The three runs on 48 machines ran at the same time,
with each channel spread over 16 of them, so they met the same pauses.

| Machines, seed | Nodes | Time lost to the host: median, worst | p50, p99 | p99 of peak groups, kitties, stalls | Kitty node, % of a core |
| --- | --- | --- | --- | --- | --- |
| 16, 8401 | 0.5.0, earlier harness | | 0.97, 4.6 s | 4.7, 5.1, 1.7 s | |
| 16, 8401 | 0.5.0 | 2, 18% | 0.97, 2.7 s | 2.7, 5.0, 2.2 s | 0.97 |
| 16 others, 8401 | 5c6ec8d5 | 7, 43% | 1.37, 8.6 s | 8.9, 5.8, 3.8 s | 1.39 |
| 48, 8403 | 0.5.0 | 12, 54% | 1.62, **7.1 s** | 6.8, 29, 21 s | 1.51 |
| The same | 9b3dda4e | The same | 1.59, **25 s** | 25, 13, 8.3 s | 1.49 |
| The same | That, without the fixes of bugs 1593 and 2506 | The same | 1.68, 9.4 s | 9.3, 19, 12 s | 1.67 |

The first row is of 8a75ba0c, shortly before that release. 0.5.0's run on 16 machines exported no statement, because the new client sent a field that it refused (bug 3000).

**So most of the gain at full size is probably the harness's and the cores'.** On equal terms the new code halved the p99 of kitties and stalls, and lowered the median channel's airtime from 38 to 28%. But one of its three peak groups
was far worse: 27 s against 7.2 s, at 35% collisions. The other two were about equal. [Bug 3240](bugs/bug-3240-stream-starves-on-a-fast-channel.md) shows such a lag in the simulator. One run does not tell whether that difference is a regression.

## What stands in the way

The median is 6 times the limit, and the p99 28 times. Nodes mostly wait.

1. **The hosts' pauses,** which real phones and radios do not share. Dating frames by their sender would remove the emulator's part, but [needs a lag](bugs/bug-2501-emulator-made-collisions.md) that costs datagrams.
2. **A member that falls behind a peak group on a lossy, fast channel returns slowly** (bug 3240). One such member holds 2.5% of its group's payments, which is enough to set the p99.
3. **CPU time has [no hot spot](cpu-profile.md).** A peak node took 6.2% of a core, and a kitty's 1.2%, with two syncs per second. [Spacing a quiet group's turns](quiet-groups.md) saved 16 to 24% of the events, and failed bug 1500's test.
4. **A peak group's period** is 240 ms at this bitrate, to [limit its CPU time](cpu-shortage.md).

**Wrong guesses.** Machines that were 23% busy at 30 nodes per core did not bear the 82 that the earlier placement gave them. The earlier collapse was first blamed on an unbounded offered load.
Three of its channels, rerun at 29 nodes per core, had a p99 of 23 s, and 5.9 s without 19f266c2; those runs had the emulator's artifact, and the commit [stays](crowded-channel.md).
