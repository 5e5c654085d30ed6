# A site without a coordinator

`huddle-bench run` has one driver that passes invites around and matches payers with payees. A site must do both with
no channel between machines other than the nodes' frames.

| Problem | Chosen | Rejected without building |
| --- | --- | --- |
| Invites | Genesis, keys and invites derive from the seed. The harness creates the founder's store before its process starts. | Publishing invites between shards is a side channel, and makes a shard wait for another. |
| Which transfer a payee received | Amounts between two members cycle through 2,400 values. | An id in the reference adds bytes to every frame, and changes the latency being measured. |
| Result size | Up to 6,000 transfers per group, and sums that cover all of them. One statement per group. | Histograms per side cannot give the later of payer and payee. |
| Restart | Each step is idempotent and derived from the clock. Observations go to a synced journal. | |

A founder creates its group only if its shard started before the group opened. Otherwise it may be a replaced machine,
and creating the group again would sign a fork.

## Density

About 210 nodes in 7 quiet groups were pinned to 4 vCPUs, which other jobs also used: 52 nodes per core. Mean CPU was
0.9 to 1.6% of a core per node, which fits. The peaks do not: a group that is ordering anything costs about 5% per
member, so one 70-member group that is forming takes nearly all 4 cores. The report flagged the machine as the limit
in all three runs.

| Run | Closed | Largest group p99 | Emulator lateness p99 |
| --- | --- | --- | --- |
| All groups dissolve at the same instant | 4 of 7 | 3.2 s | 2.0 s, over the whole run |
| Dissolutions spread out (68c208c) | 6 of 7; the 70-member group ended with 5 members voting | 2.9 s | 183 ms |
| The same after the catch-up changes up to bf27a60, with debug logs | 7 of 7 | 50 s | 2.1 s |

So 50 nodes per core is not shown. More cores should average the peaks out better, since a channel is spread over 8
machines.

## The false P1 violation

An overloaded run of 160 groups reported that a member's entries did not sum to its closing balance. The shard stopped
reading the streams at the end of the run, summed the entries, and only then read each member's status, one member after
another. Entries that were in a socket buffer, or became final in between, were missing from the sum.

Three runs of 80 nodes on one core with `drain_s=0.3` did not reproduce it, because the statement's source was as late as
the others. Stopping one of two shard processes for 10 s, with its nodes running, gave 4 violations among 20 members at
5f53954 and none at 993301a. The audit now reads the status first, and waits until the stream has delivered the newest
entry of the node's history. A stream that never does is a violation, so a node that fails to wake its subscribers would
still be caught.

## 50 nodes per core

Cluster machines are AMD EPYC virtual machines whose speed varies by up to a factor of 2, and whose data directory is on
a loop device. The runs have 27 quiet groups (814 nodes) on 4 × 4 cores, with `ramp_s=90`, `formation_s=40`,
`duration_s=150` and the festival's load.

| Run | CPU under load | Closed | Median and largest group p99 | Emulator lateness p99 |
| --- | --- | --- | --- | --- |
| [Bundled deliveries](emulator-threads.md), [timers on the receive thread](phone-cost.md) (865908f) | 60%, bursts of 90% | 27 | 1.4 s, 3.6 s | 1,180 ms |
| The same with `nice` for the nodes; one machine lost up to 15% to its host | | 26 | 1.7 s, 3.8 s | 0 ms |

The guess that the harness was the main cost was wrong. Before these changes the emulators took about a tenth of the
machine and the nodes the rest; after them the whole shard process takes 0.1 of 4 cores.

The group that did not close had 78 members. A 40 s overload left its voters up to three blocks apart with 2,400 to 3,100
live events each, and it stayed so for 130 s on idle machines and after a restart of all its nodes. A lagging voter had
781 gaps and closed 12 per second: it started a catch-up every 2 s, and each postponed its requests. It also blamed honest
peers for events that it had expanded wrongly. After 124d95a and 231dc04, 181 nodes on 2 cores at five times the load
took up to 70 s per transfer, made all 112 final, and closed all 4 groups 80 s into the overtime.

With `nice`, the shard's own timers stayed punctual on a saturated machine and no longer showed the overload. The nodes'
run-queue time does: 0.1 to 0.3 of their CPU time at 23 nodes per core, 1 to 14 at 51, and 110 in the run above.

Where a quiet group's time goes:

| Item | Measurement |
| --- | --- |
| One payment | 17, 10.4 and 6.5 events per voter at 10, 30 and 60 members, each with a sync. An estimated 45% belong to the checkpoint that follows 20 s later. |
| Formation | 1.15 core-seconds per node at 50 members, as much as 100 s of the load |
| Signature checks | About a quarter of the machine's busy time. The AVX-512 backend of `curve25519-dalek` took 43 µs against 54 µs in one microbenchmark, and was left out because no phone has it. |
| Allocation | About 8% |

## 3,232 nodes, and the comparison with groups run alone

`festival.toml` with `group_count=107` (one peak group, twice the festival's share) and the same durations, on 8 × 8
cores, a few commits before 7f34389 with its timer slack: 48 to 53 nodes per core, about 55% busy, with up to 2 cores per machine lost to the hosts. Just after
the load one machine was destroyed and another lost power. All 19,256 transfers that the remaining shards had accepted
became final, with no violation. The quiet groups' p99 had a median of 0.88 s, a 90th percentile of 1.5 s and a maximum
of 4.9 s.

| p99 in percent of the baseline | Baseline with its channel's other group | Baseline alone |
| --- | --- | --- |
| Peak group (2.45 s) | 126 | 161 |
| Quiet groups | 37, 75, 88, 111, 253 | 70, 79, 108, 112 |
| Quiet groups of the 814-node run at 865908f | 76 to 188, median 136 | 64 to 281, median 131 |

The 20% target is missed for the peak group, and sharing the channel costs 28% by itself. A quiet group has 3 to 90
samples, so its p99 is its maximum and a single ratio says little. The two baselines ran together on 5 × 4 cores, where
two shards reported some overload, which flatters the ratios.

Three groups did not close. Losing the machines hit every group at once, and every sleeper woke at the end of the load,
so all machines were saturated for 40 s. Sleepers now wake one drain before their own group closes. One group of 9 had
6 members left to report. Two groups of 77 and 68 shared a channel and ordered nothing for the remaining two minutes,
with 58 and 55 members voting and others still joining or catching up.

## Faults on real machines

`one_group.toml` for 440 s on 5 × 4 cores, one fault at a time, each on one machine's 16 members. The first run, before
993301a and 231dc04, survived the power loss and never recovered from the pause: 21,548 of 44,288 transfers became final.
The simulator took the same pause with a p99 of 2.6 s, which pointed to [the node's threads](phone-cost.md).

The second run (7410ceb, MTU 1500) closed with no violation. The 442 transfers that were never reported final were accepted
by the replaced machine. Its members voted 8 s after they started, but a history stops at its first gap, and 70 s later
12 of the 16 still lacked some of their own entries among the log's 64,000.

| Fault | Highest median of 10 s on an unaffected machine | Slowest transfer |
| --- | --- | --- |
| Power loss, 10 s | 1.1 s | 7 s |
| Pause, 15 s | 2.3 s | 43 s |
| Partition, 20 s | 1.3 s | 39 s |
| Disk at 100 operations/s, 25 s | 6.5 s | 48 s |
| Clock 10 minutes ahead, 15 s | 2.1 s, still falling from the slow disk | 9 s |
| Full disk, 20 s; only 2 of 16 nodes needed new blocks and halted | 1.1 s | 10 s |
| Partition of two machines, 15 s, so no quorum | 14 s | 22 s |
| Destroyed, and replaced 40 s later | 1.3 s | |

The third run (9f84805) had the same faults in 330 s, closer together. All 35,029 transfers that the surviving journals
list as accepted became final, all 80 balances reconciled, and there was no violation. The p50 was 1.0 s, the p99 25 s and
the maximum 39 s. The median of every 10 s was at most 2.1 s, except 13 s and 3.8 s around the partition without a quorum.

With `transport=unicast` over the cluster's own 20% loss and 50 to 70 ms of delay (the build of the 3,232-node run, 60 s), all 9,107 transfers
became final, with a p50 of 0.78 s and a p99 of 1.1 s. Frames between nodes of one machine had neither loss nor delay.

## Two large groups on one channel

A simulation of two groups of 72 at 0.2 transfers/s, each losing 9 members for good and 9 to a power loss, did not converge
with that build: catch-ups took up to 49 s and 1.1 MB. At 8a8714f, after the changes to catch-up's pacing, it converged with a
p99 of 8.4 s. The same with real processes on 4 contended cores closed both groups at 8a8714f, but one ordered only 6
blocks in 50 s, and 26 members had not seen the closing when the overtime ended. The guess that the saturation guard had
lowered the channel estimate was wrong: the estimate stayed right while the period doubled to 1.1 s. The many-machine run
was not repeated.

## The full size with 20 groups per channel

**Questions that one machine cannot answer.** Do 60,000 processes with stalls, sleepers and contention close and settle, with a
machine destroyed, a power loss and a partition under load? Is the p99 of the undisrupted payments under 3 s? The run needs about
1,000 GB of memory. Two smaller runs come first: 2,000 nodes on one idle machine of 32 cores give the CPU time per node, and a few
machines with the same faults check the commands and the size of the results.

The site's bitrate became 6 Mbit/s, the lowest OFDM rate, so these figures do not compare with those above. One channel with a peak group
(`festival_channel.toml`, 60 s, seed 5) had a simulated p99 of 0.94 s at that rate, and 39 s without convergence at 1 Mbit/s.

| Run | Machines | CPU per node | Result |
| --- | --- | --- | --- |
| 2,082 nodes (b87f4581) | 1 × 32 cores | 1.05% | Overloaded: 75% busy, 150 MB/s written, p50 40 s. With the data in memory too. All 67 groups closed. |
| 3,076 nodes with the emulator's filter (d4e21d7c), and the three faults | 12 × 8 | Up to 1.8% | Overloaded, with up to 50% lost to the hosts. All 100 groups closed. |
| 6,065 nodes with the CPU budget (32101c1a) | 26 × 8 | 0.9 to 1.5% on quiet channels | p50 2.2 s, p99 155 s; 197 of 200 groups closed in 10 s of overtime. The peak group's machines were not short of CPU. |
| That run's peak group alone | 1 × 32 | 4.2% | p50 0.63 s, p99 1.2 s |
| Its whole channel, twice; the second with a fifth of the kitties' load | 1 × 32, not overloaded | 1.3%, 1.8% | p99 3.4 s, and 18 s |
| 60,671 nodes (c9b42b31), seed 7304 | 256 × 8 | 0.85% | [Performance](../docs/performance.md#many-machines) |

No run had a violation. The first guess, a shortage of CPU, explained only the first two rows. The fifth showed that less load can give a worse
result, and the nodes' counters showed kitties without payments that kept sending: [bug 1500](bugs/bug-1500-congestion-outlasts-its-cause.md).
The full run therefore had `ramp_s=240` and `quiet_transfers_per_s=0.03`, instead of 120 and 0.1. That did not avoid the bug.

In the full run, the number of kitty members on a channel separates the good channels from the bad:

| Channels | Kitty members | Result |
| --- | --- | --- |
| 2 with a peak group | 197, 199 | Its p99 was 1.2 and 1.5 s. |
| 2 more | 176, 262 | 15 and 53 s |
| The other 6, one of them disrupted | 337 to 593 | 143 to 441 s |
| 40 of the 83 undisrupted ones without a peak group | | Every payment took less than 3 s. |
| 24 of those 83 | 343 to 546 | Some payment took over 60 s. |

Several peak groups ran for 100 to 200 s at a median below 1 s before they degraded, so formation is not the only trigger. The median shard's
nodes waited for a core a quarter as long as they ran, but 67 of 255 shards exceeded a limit of overload, and their part is not separated.

## 210,000 phones, on paper

Channels are independent, so the site grows by adding them: 350 of 600 phones each. Emulating that at the full run's density takes 7,100 cores.
Six million payments in 36 opening hours are 46 per second. At ten times that, each of 3,000 tills sells 0.15 per second and each channel
1.3, against 28 in `food_stalls`, which holds. The stalls therefore fit, and the limit is the kitties on a channel, as above. Only issuing,
collecting and settling see the whole site; [payouts.md](payouts.md) measures the first and the last. A collector took about 5 s per stall, or 4 hours for 3,000 without the walk.
