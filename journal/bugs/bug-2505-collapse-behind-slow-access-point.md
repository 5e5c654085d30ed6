# Bug 2505: a group collapsed behind a slow access point

- **Found by** the scenario `slow_access_point`: 50 members at 2 Mbit/s behind a beacon interval of 307 ms, of whom ten leave range and return.
- **Symptom.** The p99 was 18 to 82 s, and some seeds did not converge.
- **Tests.** `confirmed_schedule_outlasts_ten_seconds_of_late_bursts`, `turns_behind_an_access_point_keep_to_their_share_in_both_crossings` and
  `group_behind_a_slow_access_point_stays_fast_while_members_return`.

## Causes

A trace of every datagram and estimate, on seed 7710001, showed four.

| Cause | Fix |
| --- | --- |
| The period counted one crossing of a turn. With 40 voters it fell to 141 ms, under half the interval, so turns left the windows and offered 84% of the channel. The bursts stretched, and every node lost the beacon. | A period that does not follow the beacon counts both crossings. |
| A node does not hear its own datagrams, so to the server of a sync most bursts seemed late. It lost the schedule after 8 intervals, then charged its symbols once, and sent 143 ms of them per interval. Within 6 s every node had lost the beacon. | Each burst that is on time adds three intervals to the schedule, up to 64. The interval is measured since the first such burst, so its error stays within the guard time. |
| Nobody hears a train before the next beacon, so several voters sent one at once. Probes and excess answers took up to 29% of the channel in each crossing. | At most one train per three periods. |
| A fade of 50 ms takes most of a burst, and repair data covered only one. Such a member pulled for 3 to 4 s. | The window is 2.5 intervals. |

## Measurements

Simulated, one run each. "Short" has 55 s of load, and an absence from 10 to 35 s.

| Variant | Run | p99, s | Arrivals' p99, s |
| --- | --- | --- | --- |
| Before | 7710001, 90 s | 13, and still rising | 23 |
| Both crossings and rarer trains | 7710001, 100 s | 7.7 | 8.2 |
| That, with both crossings also in the multiple of the interval | The same | 10, not converged | 25 |
| The second row with the longer schedule, and the estimate of the transport's queue | The same | 4.5 | 9.9 |
| That | 7710002, short | 10 | 8.6 |
| With a window of 1.5 intervals | The same | 9.5, not converged | 8.5 |
| **With 2.5 intervals** | 7710002 to 7710004, short | 2.7, 2.4, 3.5 | 10, 7.0, 8.0 |
| That, with at least 1.1 symbols per event | 7710002, short | 2.7 | 7.7 |

With all fixes, seed 7710001 has a p99 of 2.6 s in full, and the short runs of seeds 7710003 to 7710009 have 2.4, 3.8, 2.3, 3.4, 3.6, 2.5 and 2.4 s. All converge.
The rarer trains were not measured by themselves.

**A wrong guess:** that several servers, which hear each other only a beacon later, overloaded the channel together. One server did it alone.

## Costs and open points

- After an access point has gone, a node keeps to its windows for up to 64 intervals instead of 8.
- A model from a saturated channel, or from a train that spans two bursts, already includes both crossings. It was 1.6 times too slow for the first 20 s, which is why the multiple counts one.
- A group that has lost the beacon under a load of over about 60% still does not find it again.
