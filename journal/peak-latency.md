# Latency under churn

## Problem

With no faults, 80 members reached p99 0.91 s as soon as the whole system ran. With churn (`peak.toml`, 300 s, about 25
returns from sleep) the simulator gave 1.9 and 3.3 s on two seeds, with stalls of 9.5 and 6.8 s. A 120 s run had shown
0.92 s and hidden this, because few sleepers wake that early. Plotting period, requests and latency per second showed
that every slow second followed a catch-up.

## Steps

Each row adds to the one above. Figures are p99 in ms from `huddle-bench sim`, seed 1, with seed 2 in parentheses. Other
fixes landed between rows, and any change reshuffles a run, which moves p99 by about 5%, or more while catch-ups
overload the channel.

| Change | p99 | Cause |
| --- | --- | --- |
| Start | 1929 (3251) | |
| Widen the coding window only when over a third of the neighbours lag; restart a full decoder | 1157 (1197) | One returner's lag widened every symbol to 720 events. The next returner's decoder filled with events that it did not need and stayed full. The period went from 270 to 580 ms. |
| Urgent bulk transfer fills the channel to 87%, not 97% | 984 | The checkpoint's signatures arrive at the same time and add half to a period's bytes. Each catch-up raised the group's median to 1.2 to 1.6 s for two seconds. |

The second step is a trade-off. On seven returns in 90 s:

| Bulk target | p99, ms | Catch-up p50, ms |
| --- | --- | --- |
| 97% | 1280 | 2196 |
| 85% | 951 | 2667 |
| 78% | 941 | 3306 |

## What did not help

| Attempt | Result |
| --- | --- |
| Half of the voters sign a checkpoint one turn later | 1223 against 1080 on `peak.toml`, and 1280 against 1212 on seven returns. Removed before it was committed. |
| A load meter of 0.3 s instead of 1 s for the bulk rate | 998 against 984 |
| Gossip does not yield to bursts of messages | 1381 against 1223 |
| 68% instead of 67% airtime, with half that yield | 1198, and 70.1% airtime |
| Repair surplus of 1.1 instead of 0.8; with a window of 52 events | 1019; 1017 |
| Four extra symbols per lag report instead of one, on `fading.toml` | 23,600 against 9,902 |

## Where the time goes

At 80 voters a turn takes about 290 bytes of airtime: 100 of radio overhead, 9 of encryption, 64 of signature, about 25
of header, parents and entries, and the rest repair. That gives a period of about 275 ms. A payment waits up to one
period for its payer's turn, and then takes two or three phases of a link delay and part of a period each. The fixed 173
bytes alone would give a period of 165 ms, so repair data is the largest item that is left.

## Crowded turns, and shorter transfers

Figures are p50/p99 in ms from gossip and ordering alone: 73 voters, one silent, 150 transfers/s, 25 to 30 s, one seed
unless two are given.

A run with unchanged code had a round trip of 247 ms instead of 133. The turns per eighth of a period were 10, 7, 3, 1, 1,
12, 22 and 18: when the period grows, every voter keeps its distance to the previous one, so the crowd queues and the rest
of the period is empty. Random drift takes minutes to undo that.

| Change | Result | Kept |
| --- | --- | --- |
| None | p50 902, p99 1127 and 1114 | |
| Each voter cancels the first three harmonics of the turn density, with a gain of 0.15 | p50 728, p99 887 and 886 | Yes |
| Five harmonics, gain 0.1 | 727/892 | No |
| The same at 40 voters | p99 from 604 to 564 | Yes |
| The same at 20 voters, whose period is half a round trip | p99 from 422 to 415 | Down to that period |
| Two symbols per repair frame, which saves 9 bytes of coverage per turn | 755/966 against 731/894 | No |
| Surplus 0.65 instead of 0.8, with a window of 46 events | 735/922 | No |
| A window of 46 instead of 36 events | 731/894 | No |

Moving to the midpoint of the two adjacent turns was not built: it converges in a time quadratic in the roster, and needs
the link delay to within one turn's spacing.

Entry tags had raised a transfer from 5 to 11 bytes and a run's header from 8 to 14. The short wire form of plain
transfers brings the mean event from 90 to 87 bytes. Its effect on latency was not measured alone.

## A short absence

A voter that is out of range for 1.5 to 2.5 s replays 400 to 700 events. All 79 others answered at once, which saturated
the channel for 2 s. On 24 s of peak load with two such absences, in the full simulator:

| Change | Group's p99, ms | The member's catch-up, ms |
| --- | --- | --- |
| Start (answers paced only if creators give them; here substitutes did) | 2146 | 3950 and 5492 |
| No early slot for a voter with old parents | 2109 | 4400 and 5913 |
| And one answered event per turn, whoever answers | 1217 | 4250 and 5450 |

The slot (`6b9c98b`) was the wrong guess, and was reverted: `dishonest.toml` had p99 3461 and 2360 ms with it, and 3154 and
2268 without. A checkpoint would serve such a member in about 2.4 s; catch-up still prefers replay below 640 events.

Returning members also reported 30 to 44% loss for frames that they could not read, and each raised the period by a tenth
for 10 s. The meter now starts again after a restore.

## A regression on real processes

`peak.toml` shortened to 45 s, alternately on an idle 32-core machine, seeds 301 to 303:

| Commit | p50, ms | p99, ms | Median host CPU time, s |
| --- | --- | --- | --- |
| `5f53954` | 771, 781, 735 | 1,018, 1,077, 945 | 265 |
| `b7f4195` | 796, 816, 796 | 1,289, 1,348, 1,355 | 214 |

Wrong guesses: slow commits (p99.9 was 14 ms), and batched reception (the simulator with `group.poll_interval_ms=17` and
`group.sync_ms=2` gave 1,009 against 948 ms). Tracing each event's creation showed that over 1% of the turns had no event. When a
turn fell due during a commit, the frames that the commit released consumed it. The simulator's commits have a constant
duration, which the engine predicts and avoids. The fix alone took real processes from 1,319 and 1,230 to 986 ms on seed 302.

## Turns in roster order, and fewer bytes

`sim scenarios/steady.toml`, 25 s, seed 1, with the two settings above. A turn had about 305 bytes: 110 of overhead, 92 of event,
80 of symbols and 20 of coverage. Each 1% is worth 6 ms at p99.

| Change | p50/p99, ms | Kept |
| --- | --- | --- |
| None | 713/898 | |
| Turns in roster order, and no bits for the longest range of absent voters | 693/866 | Yes |
| That with a phase gain of 0.6 instead of 0.3 | 697/876 | No |
| And one bit per covered sequence instead of two; 2 bytes less per frame | 697/874 | Yes |
| And a window of 32, then 27 events instead of 38 | 692/860, 682/851 | Yes |
| Instead of the shorter window, a surplus of 0.55 or 0.4 | 713/927, 742/1,038 | No |
| Instead of it, chunks of 98, 80, 52 or 40 bytes | 699/866, 702/867, 725/896, 703/865 | No |

Small chunks waste less padding, but then every frame needs a coverage list. Not built: leaving a run's nonce, total and digest
out of the wire form. It would save about 10 bytes per turn, but a false anchor would then break verification much later.

## A steady period

After a burst of 3 s the period stayed up to 50% longer for 10 s, at 50 to 60% airtime: an overload switched the mean turn size
to its fast weight. The 2.5 s pause of one process also read as 40% loss there, which doubled everyone's repair data.

| Change, on 38 s with three short absences | p50/p99, ms | Airtime |
| --- | --- | --- |
| None | 805/1,754 | 69.5% |
| Slow adaptation, and no loss counted across a pause | 776/1,677 | 73.0% |
| And [the slot order for lagging voters](early-release.md#lagging-voters) | 752/979 | 72.3% |

Slow adaptation alone used 79% of the airtime in the first 20 s at 50% loss. A deviation that lasts 4 s now ends it, which gave 71%.

With a silent voter the unanimous rule cannot apply, and latency is about 80 ms higher for the 6 s until the suspension. Turns
that are 14% faster meanwhile, at the same mean airtime, took p99 on 220 s of `peak.toml`, seed 201, from 1,129 to 1,072 ms. The
chosen 12% limits what a short run can borrow.

On real processes, 45 s of `peak.toml` on seeds 301 to 303 then had p99 1,547, 883 and 878 ms (`39fc833`), alternating with
1,074, 1,074 and 1,317 (`4a41e24`). Counting commitments for passed slots had raised the CPU time by a sixth; one forward pass with
an early exit, and a cache of decompressed keys, took it back to 3.9% of a core.

That speedup had a bug which cost seed 201 its p99 (1,163 ms). A new epoch makes a node read unknown frames again, with their
old arrival times. One with feedback ended the speedup four seconds in the past, and the rescaled wait silenced four-fifths of the
voters for 435 ms.
