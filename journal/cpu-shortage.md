# Voters that are short of CPU

## Problem

209 nodes in seven quiet groups ran on 4 cores. One burst saturated the cores, and they stayed saturated for the remaining
95 s. The median group's p99 was 8.3 s. There were two causes.

## The period followed only the channel

Slow voters were sent events at the full rate, up to the pipeline's limit of 400, and the backlog started syncs.
`Simulation::set_processing_time` reproduces it. The figures are for 30 voters at 5 transfers/s, which normally have a p50 of
0.44 s and hear a frame every 4 ms. Some need the given time per datagram for 40 s. Cells are p50 and p99 in seconds, seed 1.

| Design | 30 at 10 ms | 12 at 10 ms | 30 at 40 ms | 12 at 20 ms |
| --- | --- | --- | --- | --- |
| None | 4.2, 8.0 | | 19, 46 | 27, 47 |
| Ask for a period of twice the longest wait of a frame | 1.4, 5.4 | | 11, 20 | 8.6, 26 |
| Ask for the processing time of a round, divided by 0.6 | 1.0, 2.8 | 0.9, 4.6 | 11, 17 | 27, 46 |
| The same, extrapolated from a fifth of a round | 1.1, 2.8 | 1.1, 2.3 | 13, 19 | 26, 45 |
| The same, and a request lasts until the next turn (chosen) | 1.1, 2.0 | 1.1, 2.3 | 9.5, 16 | 25, 45 |

With all 30 at 20 ms the chosen design has 1.9 and 4.4 s. Every run converged after the shortage ended.

The wait needs nothing from the host, and reacts better to a severe shortage. But it falls to zero once the period suffices, so it
needs a decay, and a filter against single pauses. The processing time is the same at any period. The first design was not committed.

A request is at most three periods. Before that limit, which the table lacks, a stall of 2 s within a batch could ask for 16 s. We found
it by reading the code after one real run of `peak.toml` on an overloaded machine had a p99 of 11 s; that run was not reproduced.

The period is what over a third of the voters ask for, so that liars cannot slow a group. One slow voter therefore does not slow it either:
at 20 ms per frame it was suspended, the p50 stayed at 0.44 s, and the slowest transfers waited until the shortage ended.

A sudden fivefold shortage at just over a third of the voters still stalls the group until it ends: they fall behind and start syncs.
The model overstates that, because it charges a sync symbol as much as an event.

Two real groups of `peak.toml` that shared 7 cores, one with these changes and one without, had the same latency: 1.2 s at p50, 2.0 s at p99.

## Silence reports kept groups awake

With the third design, one run of the 209 nodes had no lasting saturation, and we took that for the fix. It was luck. The next run
stayed saturated for over 200 s, at unchanged periods: a node waited for a core, but then processed its batch within one time slice. Its
counters showed groups that ordered 30 blocks without one entry.

Late turns draw silence reports. A report is a payload, so ordering it takes more turns, and some of those are late too. Now a voter that
sees no other payload reports only voters that it has not heard for 3 s.

| Run | Before | After |
| --- | --- | --- |
| Airtime of 30 members with 300 ms of sync time and of jitter, at 0.05 transfers/s, seeds 1 to 3 | 29%, 29%, 29% | 4%, 5%, 9% |
| Their p99, which now includes waking the group | 2.6, 2.6, 2.7 s | 2.6, 3.1, 4.2 s |
| Airtime and p99 of ten groups of `campsite.toml`, seed 5 | 38%, 1.7 s | 33%, 1.5 s |
| 213 real nodes on 4 cores, side by side on a busy machine: CPU per node, and pooled p50 | 1.66%, 3.6 s | 1.20%, 2.1 s |
