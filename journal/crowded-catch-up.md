# Catch-up on a channel of many groups

## Problem

`camp` had about 100 false suspensions and arrivals of up to 50 s, at 31% airtime on average. A trace of seed 7101 put 42 of its 91 false suspensions in the formation,
49 in the final drain, when about 100 sleepers wake at once, and none in between. The two slow arrivals woke just before the drain; the next took 4.4 s.
So the average hid two periods in which every group is busy and has a fortieth of the channel.

A group's stream then had a sixteenth of that share. A checkpoint does not shrink with the share, and each returner's `Resume` starts another one, so the journal outgrew the stream.

## Options

Ten groups of 20 share 1.5 Mbit/s with contention, and 30 members wake within 10 s. Each cell is the median and p99 of their arrivals in seconds, in one simulated run.

| Option | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 16.6, 25.0 | 31.1, 47.8 | 21.1, 33.3 |
| A: turns yield up to three quarters of the share to a running sync, times the foreign fraction of the airtime | 9.3, 20.3 | 6.7, 13.0 | 10.5, 16.5 |
| B: the shared stream does not wait for the group's other contenders | 23.6, 34.3 | 14.0, 29.0 | 24.9, 45.0 |
| A and B (chosen) | 7.4, 9.9 | 7.5, 12.9 | 8.0, 14.8 |
| C: requests are paced by the symbols' interval, and offers are suppressed during a stream | 20.9, 29.5 | | |
| D: a new checkpoint counts as expensive in every quiet group | 19.4, 34.4 | | |
| C and D | 30.5, 47.0 | 23.9, 35.0 | |
| A to D | 10.1, 18.6 | 6.8, 12.4 | 9.6, 16.0 |

The first guess, that requests and offers crowded the symbols out, was wrong. With A and B the three runs have 2, 2 and 0 false suspensions instead of 1, 10 and 10,
and send 2.7 to 3.0 MB instead of 3.7 to 6.6 MB. Payments that are ordered during a sync get fewer turns:

| Latency p99 in seconds, by seed | Before | A and B |
| --- | --- | --- |
| 70 to 90 s of `market` | 5.9, 4.6, 4.4 | 9.4, 7.4, 3.9 |
| 20 to 30 s of `neighbours` | 0.94, 0.91, 1.09, 0.93, 0.93 | 1.07, 1.19, 1.01, 1.00, 1.43, the last with one false suspension |

So rosters of up to eight voters are exempt, and `market` is unchanged. **The cost in `neighbours` remains.** Nobody arrives there, so only syncs after a short stall can cause it.

## Where it stands

| `camp` | Seed 7101: before | After | Seed 7102: before | After |
| --- | --- | --- | --- | --- |
| Arrival: median, p99 | 1.0, 47 s | 1.3, 11.7 s | 1.3, 20.0 s | 1.1, 3.3 s |
| Catch-up: median, p99 | 6.3, 54 s | 4.6, 30 s | 11.1, 30 s | 5.9, 23 s |
| False suspensions | 91 | 36 | 60 | 18 |
| Converged within the drain | No | Yes | Yes | Yes |

Seed 7101 ran before the exemption, and still misses the limit of 5 s for arrivals. On seed 7102 the latency p99 rose from 0.84 to 1.18 s, and the formation fell from 87 to 54 s.
