# Figures of earlier releases

[Performance](../docs/performance.md) has the current figures and the methods. This file compares them with releases 0.4.1 and 0.5.0, and keeps the older ones.

## Against 0.5.0

`1ff8c597` matches 0.5.0 (`07d463de`) in `peak`, and needs 1 to 4 MB more memory. In `contention` and `failure_at_peak` its p99 is lower on two seeds, and **higher on the third: 3.6 against 1.8 s, and 2.2 against 1.6 s.**
Its median arrival is faster on every seed, but its slowest took **11.9 s** on the first. These slow runs were not traced. The host does not explain the third seed:
over the three scenarios, the virtual CPUs waited 0.5, 2.6 and 1.0 s with 0.5.0, and 6.3, 1.1 and 0.6 s with `1ff8c597`.

The method is that of the next section, with seeds 8873001 to 8873003. Every run converged, and had no violation, pending transfer or false suspension.

| Scenario, `duration_s` | Commit | p50, ms | p99, ms | Maximum, ms | Airtime, % | CPU per node, % of a core | Written, kB/s | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, 50 | 0.5.0 | 702, 711, 707 | 913, 944, 928 | 1087, 1155, 1112 | 67, 68, 68 | 3.5, 3.8, 3.7 | 245, 249, 254 | 42, 41, 42 |
| | `1ff8c597` | 704, 710, 705 | 917, 919, 933 | 1094, 1133, 1195 | 67, 67, 66 | 3.7, 3.7, 3.3 | 241, 260, 258 | 45, 45, 45 |
| `contention`, 40 | 0.5.0 | 891, 920, 905 | 1514, 1560, 1831 | 1805, 1775, 2218 | 59, 60, 67 | 3.3, 3.3, 3.1 | 224, 223, 210 | 41, 43, 42 |
| | `1ff8c597` | 823, 822, 882 | 1160, 1148, **3555** | 1324, 1281, 4041 | 59, 59, 59 | 3.4, 3.3, 3.2 | 223, 228, 223 | 45, 44, 46 |
| `failure_at_peak`, 50 | 0.5.0 | 716, 722, 709 | 1546, 1517, 1576 | 2969, 2222, 2666 | 71, 70, 71 | 3.8, 3.7, 3.5 | 257, 256, 243 | 45, 46, 45 |
| | `1ff8c597` | 734, 716, 720 | 1477, 1359, **2192** | 6660, 2087, 3584 | 69, 68, 68 | 3.6, 3.5, 3.4 | 243, 241, 237 | 48, 49, 48 |

| `failure_at_peak` | Unaffected members' p99, ms (limit 1200) | p50 of 40 arrivals, s | Their p99, s (limit 4) |
| --- | --- | --- | --- |
| 0.5.0 | 1372, 1396, 1465 | 5.0, 5.6, 4.7 | 6.1, 6.2, 7.7 |
| `1ff8c597` | 1359, 1332, 2452 | 1.7, 2.8, 3.8 | 11.9, 6.2, 5.1 |

## Against 0.4.1

Release 0.5.0 was slower than 0.4.1 on every seed in `contention` and `failure_at_peak` (bug 2506), and the aim was to match 0.4.1 again.
**The p99 of `b540109c` is within or below 0.4.1's spread in both. Its median is 20 to 50 ms higher on undisturbed runs, and it needs 7 to 9 MB more memory.** Four seeds cannot show a small difference in the p99, and one of the three later `contention` runs above is slower than any of 0.4.1's.
The median arrival takes less than half as long, and a node uses less CPU time in every run.

80 real processes, run alternately on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Each commit ran its own `huddle-bench`, so the difference includes
the emulator's correction (bug 2501). Each cell lists seeds 8871001 to 8871004. All runs had `--set drain_s=20`, converged, and had no violation, pending transfer or false suspension.
`failure_at_peak` also had `--set fault.0.at_s=5 --set fault.1.at_s=37`.

| Scenario, `duration_s` | Commit | p50, ms | p99, ms | Maximum, ms | Airtime, % | CPU per node, % of a core | Written, kB/s | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `contention`, 40 | 0.4.1 (`254cb2e`) | 778, 838, 1040, 792 | 1232, 2792, 2755, 1356 | 1809, 3847, 3212, 1745 | 62, 62, 63, 62 | 4.3, 5.2, 5.9, 4.5 | 311, 230, 222, 265 | 36, 35, 35, 34 |
| | `b540109c` | 828, 812, 786, 812 | 1208, 1341, 1570, 1118 | 2270, 1853, 2086, 1350 | 59, 59, 61, 60 | 3.4, 3.7, 3.0, 3.2 | 234, 222, 224, 224 | 45, 43, 43, 43 |
| `failure_at_peak`, 50 | 0.4.1 | 711, 713, 736, 702 | 1505, 1409, 2305, 2031 | 1790, 2443, 5337, 2576 | 68, 70, 69, 73 | 4.3, 5.1, 5.6, 4.7 | 293, 265, 304, 324 | 39, 40, 42, 40 |
| | `b540109c` | 740, 739, 729, 724 | 1860, 1501, 1383, 1630 | 2948, 2686, 2683, 3514 | 68, 68, 67, 68 | 3.8, 4.5, 3.4, 3.7 | 241, 234, 240, 237 | 48, 49, 49, 49 |

| `failure_at_peak` | Unaffected members' p99, ms (limit 1200) | p50 of 40 arrivals, s | Their p99, s (limit 4) |
| --- | --- | --- | --- |
| 0.4.1 | 1415, 1351, 3106, 1617 | 5.4, 5.3, 5.5, 6.3 | 6.7, 7.4, 7.9, 12.2 |
| `b540109c` | 1448, 1329, 1339, 1440 | 2.0, 2.4, 2.7, 2.1 | 8.1, 6.6, 7.0, 7.8 |

Over both scenarios, the virtual CPUs waited for their host for 0, 144, 226 and 1 s with 0.4.1, and for 10, 25, 0 and 0 s with `b540109c`. So 0.4.1's second and third seeds are disturbed, and are no evidence of a gain.

## Older figures

Nothing below was measured on the current code. **Bold** marks a missed limit or a notable figure.

### Release 0.5.0 against 0.4.1

Release 0.5.0 (`0f882d9`) halves the p99 of 0.4.1 (`254cb2e`) through an access point, and matches it in `peak`. **It is slower on every seed in `contention` and
`failure_at_peak`**, and needs 4 to 8 MB more memory. It writes less in every run, and uses less CPU time in 11 of 12.

Release builds with 80 real processes, run alternately on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Each cell lists seeds 8841001, 8841002 and 8841003.
All runs had `--set drain_s=20`, converged, and had no violation, pending transfer or false suspension. Both releases miss `peak`'s memory limit of 32 MB.

| Scenario, `duration_s` | Release | p50, ms | p99, ms | Maximum, ms | Airtime, % | CPU per node, % of a core | Written, kB/s | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, 50 | 0.4.1 | 714, 704, 719 | 939, 943, 965 | 1193, 1186, 1168 | 67, 66, 67 | 4.9, 5.1, 5.0 | 294, 281, 299 | 35, 36, 36 |
| | 0.5.0 | 744, 705, 716 | 961, 934, 949 | 1164, 1139, 1176 | 67, 68, 67 | 5.5, 4.4, 3.7 | 263, 251, 265 | 41, 42, 42 |
| `contention`, 40 | 0.4.1 | 789, 781, 777 | 1382, 1160, 1091 | 1925, 1443, 1213 | 62, 63, 62 | 4.6, 5.2, 4.4 | 295, 291, 289 | 35, 35, 35 |
| | 0.5.0 | 931, 907, 889 | **1789, 1728, 1327** | 2112, 2113, 1840 | 58, 61, 60 | 3.9, 4.0, 4.2 | 217, 228, 226 | 42, 40, 41 |
| `access_point`, 40 | 0.4.1 | 1036, 1061, 1059 | 2523, 2009, 2018 | 3682, 2743, 2632 | 48, 50, 48 | 8.4, 10.3, 7.5 | 409, 408, 420 | 43, 42, 42 |
| | 0.5.0 | 722, 740, 724 | 1035, 1036, 978 | 1368, 1382, 1131 | 47, 47, 44 | 7.1, 6.2, 6.4 | 369, 388, 378 | 48, 48, 48 |
| `failure_at_peak`, 50 | 0.4.1 | 710, 710, 718 | 1479, 1433, 1429 | 4358, 2074, 2345 | 71, 70, 68 | 6.0, 5.2, 5.3 | 287, 301, 307 | 41, 42, 39 |
| | 0.5.0 | 716, 731, 722 | **1586, 1510, 2174** | 3547, 2772, 3278 | 73, 70, 70 | 4.8, 4.1, 4.7 | 265, 250, 242 | 45, 45, 45 |

`failure_at_peak` also had `--set fault.0.at_s=5 --set fault.1.at_s=37`, and its power loss was SIGKILL. Both releases miss its two limits below.

| Release | Unaffected members' p99, ms (limit 1200) | p99 of 40 arrivals, s (limit 4) |
| --- | --- | --- |
| 0.4.1 | 1413, 1379, 1392 | 13.9, 9.4, 7.4 |
| 0.5.0 | 1353, 1373, 1433 | 8.1, 6.2, 7.3 |

The other runs are too short to measure churn. Their only arrival, in `peak` on the second seed, took 3.7 s in 0.4.1 and 3.1 s in 0.5.0.
The host was shared: over the four scenarios, the virtual CPUs waited 162, 124 and 3 s for 0.4.1, and 173, 28 and 7 s for 0.5.0, so the third seed has the least noise.

`arena.toml` with `--set group.count=10 --set duration_s=35 --set drain_s=10`, with 0.5.0 at the earlier commit `3468354` and seeds 6620941 to 6620943: ten four-till stalls, and about 60 new customers per run.
In 0.4.1 the wait includes the start of the customer's process, and in 0.5.0 it starts at the scan.

| Release | First purchase, p50 in s | Slowest, s | Airtime |
| --- | --- | --- | --- |
| 0.4.1 | 1.35, 1.33, 1.30 | 3.2, 2.8, 2.6 | 46, 42, 47% |
| 0.5.0 | 0.81, 0.83, 0.85 | 1.2, 1.6, 1.7 | 14, 14, 16% |

In one run with one till and real processes, the first 585 of 10,296 new customers took 1,540 bytes of airtime and 0.56 s at the median. The last 590 took 1,552 bytes and 0.57 s.

### Group size and loss

Release 0.2.0 (`d3306cc`): 60 s of `steady.toml`, simulated. Each figure is the worst of seeds 21 and 22. The limits are those of 80 members at 20% loss.

| Members | Loss | p50, ms | p99, ms | Airtime |
| --- | --- | --- | --- | --- |
| 5 | 20% | 203 | 317 | 49% |
| 10 | 20% | 278 | 379 | 68% |
| 20 | 20% | 327 | 455 | 68% |
| 40 | 20% | 467 | 566 | 69% |
| 80 | 20% | 662 | 858 | 67% |
| 80 | 0% | 408 | 651 | 68% |
| 80 | 10% | 575 | 746 | 67% |
| 80 | 30% | 764 | **1,001** | 67% |
| 80 | 40% | 901 | **1,205** | 68% |
| 80 | 50% | 1,268 | **1,876** | **71%** |

### Against AlephBFT

`peer/compare SEED 50` runs Huddle on `steady.toml` for 50 s and replays the same transfers on `aleph-bft` 0.45.4 over the same radio
model, both in real time. AlephBFT has no disk, encryption or signing time, and broadcasts each new unit several times. Its best setting was
the fastest of three or four tried without contention.

These rows ran the script's commands for 20 and 80 members at `0f882d9`, with seed 8841004 alone. They ran one at a time under `nice -n -15` on 32 cores of an AMD EPYC,
which other work kept at a load average of 78 to 189 (29 to 78 for the rows with `--set radio.contention=true`). Huddle had no violation or pending transfer.

| Members | Contention | Huddle p99, airtime | Unit delay × copies | AlephBFT p99, airtime | Ratio | Best setting | p99, airtime | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | No | 473 ms, 68% | 320 ms × 4 | 1,923 ms, 60% | 4.1 | 200 ms × 4 | 1,753 ms, 97% | **3.7** |
| 80 | No | 871 ms, 68% | 2,849 ms × 4 | 17,094 ms, 56% | 19.6 | 1,700 ms × 5 | 10,200 ms, 91% | **11.7** |
| 20 | Yes | 654 ms, 64% | 320 ms × 4 | Stalled, 10% | | 200 ms × 4 | Stalled, 10% | |
| 80 | Yes | 1,571 ms, 62% | 2,849 ms × 4 | Stalled, 46% | | 1,700 ms × 5 | Stalled, 39% | |

A stalled run has a median of 85 to 87 s, which is the value for transfers that are still not final when the 60 s drain ends. Those rows give no ratio: the cause was not
investigated, no setting was tuned for contention, and the adapter in `peer/` sends a unit's copies back to back without pacing.

With seed 21 at `a5c77bf` on 8 cores, the ratios to the best setting were 1.4, 2.8, 5.2 and 8.0 for 5, 20, 40 and 80 members. AlephBFT's p99 for 20 members was then 1,370 ms.

### Long runs

`sim scenarios/six_hours.toml` (`2391594`) ordered 3,241,761 transfers with no violation and none pending, in about an hour on
8 cores. It had p50 799 ms, p99 1,291 ms, a longest stall of 1.8 s, 68% airtime and at most 55 MB of disk. Its 1,466
arrivals had p50 3.0 s and p99 **8.0 s**. **No member held the whole log at the end**, because backfill then got almost no airtime
at peak load.

Eight real processes (`b235ca1`) ordered 3,256,701 transfers in 36 minutes. The largest store had 56 MB, memory peaked at
29.1 MB, and a node that was killed at the end was current 1.0 s after its restart.

Eighty real processes ran `six_hours.toml --seed 7 --set duration_s=3600` (`2b5ffc4`) on a machine with twice as much other work as
it had cores. All 539,349 transfers became final with no violation, at p50 754 ms and p99 **2,284 ms**; arrivals had p99 **8.1 s**.
The median node's memory rose from 29.5 to 31.8 MB, and the highest peak was **43 MB**.
