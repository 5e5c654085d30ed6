# Lowering a node's CPU time and writes

The targets at peak are 2.5% of a core and 70 kB/s, from about 5% and 300 kB/s. **Neither is met.** The earlier steps are in [phone-cost.md](phone-cost.md).

## Method

Real processes ran `peak.toml` for 30 s with seed 7, on a 32-vCPU machine at a load average of 30 to 70. One build's CPU time varied from 4.0 to 5.3% between runs, so
two or three builds shared one 80-member group, and each figure is the median of a build's nodes over 22 s. Two equal builds then differed by 0.3%. Each comparison is one run.

## Profile

Signatures took 36% of the CPU time. No other function had more than 3%. Of 294 kB/s, redb got 184, the write-ahead log 56, its seal 32 and the rollback counter 14.

## Gains

| Change | Gain by itself | Cost |
| --- | --- | --- |
| Batch verification, at a receive delay of 20 ms | CPU 5.26 to 4.84% | A batch with an invalid signature is checked twice. |
| Less work in the election, the body hash and the search for a conflicting header | CPU 4.84 to 4.61%, together | None |
| A worker syncs the counter, instead of a new thread per turn | About 40 syscalls/s by count; CPU not measured | One more thread while a voter takes turns |
| A receive delay of up to 60 ms | Wake-ups 100 to 72/s. For CPU see [the total](#total). | Below |
| Gossip gets arrival times | Simulated p50 700, 724 to 685, 695 ms | None seen |
| Headers are written once, and journal rows fill their pages | Writes 272 to 241 kB/s, together | None seen |
| The wait for a core counts as CPU load | Below | |

## Total

Release 0.5.0 and 39a90ddc alternated on `peak.toml` for 30 s, at a load average of 30 to 50. The later build also has other changes of the protocol. All runs converged.

| Seed | CPU | Written, kB/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 31 | 4.58 to 3.20% | 258 to 235 | 727 to 700 | 924 to 1,187 |
| 32 | 4.54 to 3.38% | 298 to 241 | 715 to 696 | 996 to 922 |
| 33 | 4.84 to 3.67% | 320 to 251 | 746 to 743 | 996 to 952 |
| 31 again | 4.60 to 3.35% | 283 to 231 | 672 to 698 | 857 to 881 |

The cause of the p99 of 1,187 ms is unknown. The largest resident set grew from 36 to 41 MB, of which 0.3 MB is anonymous memory and the rest is mapped files.
An idle group's first 30 s took 0.24% of a core before and 0.20% after, in one run each, which includes the end of its formation.

## Batch verification

An event's hash depends on its parents' hashes, and with 20% loss most events wait for a decoded parent. So a pass over the frames before gossip reads them would find
little to verify, and accepting events first would need a rollback. The pool instead stages them: `pool/batch.rs`.

| Signatures per batch | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| µs each | 38.7 | 39.3 | 30.9 | 26.8 | 25.1 |
| With the library's AVX-512 backend | 37.6 | 35.3 | 27.5 | 24.0 | 21.9 |

That backend is not used. It needs a compiler flag, helps no phone, and returned invalid points until its last minor release.

## Receive delay

Simulated `peak.toml`, 40 s, with `group.poll_interval_ms`. The cells are p50 and p99 in ms. Rows come from slightly different commits.

| Delay, and when it is short | Seed 21 | Seed 22 |
| --- | --- | --- |
| None | 680, 918 | 660, 846 |
| 20 ms (before) | 694, 933 | 682, 886 |
| 60 ms; 20 once half a quorum's certified events see an own payload | 726, 959 | 714, 903 |
| The same, with 1 ms for 20 | 732, 965 | 711, 889 |
| The same, with 40 and 10 ms | 716, 965 | 693, 884 |
| 60 ms; 1 whenever an own payload is unordered, which at peak is most of the time | 702, 945 | 682, 876 |
| 60 ms; 20 once an own payload is certified | 724, 963 | 700, 885 |
| **That, with arrival times** | **695, 917** | **685, 872** |

The guess that the loss came from the payer's last batch was wrong. Gossip took a batch's time for each frame's, so every voter aligned its turn to neighbors that seemed late.
A first version exempted stalls, and gained nothing: the peak group is one.

## Shortage of CPU

`steady.toml` with all 80 nodes on one core for 25 s finalized 58, 5, 166, 148 and 187 transfers/s in successive 5 s intervals, of 150 offered, with a p99 of 13 s and no refusal.
Release 0.4.1 had reached 41/s in a study of 40 s. The period takes about 10 s to adapt, because a request at most triples it and needs a turn. The run includes the gains above.

## Other groups' frames

From here on the machine's load average was 40 to 190, and its scheduler gave a whole run one share. Latencies of large runs are therefore poor, and each figure is one run.

In a festival shard, a phone in no group took 0.2 to 0.3% of a core, and woke 36 to 44 times per second for frames that it dropped. At 6 Mbit/s the emulator could not
serve 600 stations. A member needs of a foreign frame only its sender, time, length and two clear bytes, and a phone in no group needs nothing. So a station now gives
the emulator a filter. The runs are `festival.toml` without a peak group, with 30 s of load soon after formation.

| Run | Build | Member, % | In no group, % | Emulator's sending thread, % | Unfinished payments |
| --- | --- | --- | --- | --- | --- |
| 10 groups, 1 Mbit/s | No filter | 1.50 | 0.31 | 9.7 | Not recorded |
| | Foreign frames whole, up to 250 ms late | 1.19 | 0.046 | 6.8 | Not recorded |
| 20 groups, 6 Mbit/s | No filter | 0.39, with frames dropped 2 s late | 0.059 | 23.2 | 17 of 63 |
| | Late headers, or nothing (chosen) | 0.90 | 0.003 | 8.3 | 0 of 63 |

The last row's mean is 0.54% per node, against a target of 0.45%, and its p99 was still 15 s. **The gain is the emulator's only.** On UDP multicast a node still
reads every frame, so the rows without a filter show a phone's cost there. A socket filter and a second socket could give it the same, and were not built.

A node's estimate of the channel's load can now be 250 ms old when it sends its first frame. Any frame that it sends or that wakes it brings the rest.

## Feedback under overload

| Finding | Change | Result |
| --- | --- | --- |
| A frame that the emulator sent late counted as a wait for a core, in every batch. The sum exceeded the elapsed time, so each turn could triple the period. | `BatchMeter` counts each instant once, and ignores a frame that arrived before the previous read. | Found by reading, and not measured by itself |
| Nodes that share a core wait for it only near saturation. So the period fell at once after each rise, and the group stalled again. | A raised period falls by an eighth per period. | Below |
| At 6 Mbit/s a peak group took turns every 100 ms. A late node was soon out of reach of repair, and was suspended. | Above a sustained 2.5% of a core, a voter asks for events up to 3 ms apart. | Below |

`steady.toml` with seed 7, and all 80 nodes on one core for 60 s:

| Build | Final entries/s, of 150 | p50 and p99 of the run, s | Refusals | Intervals of 4 s with none final |
| --- | --- | --- | --- | --- |
| Before | 130 | 9.2, 23.0 | 38 | 3 |
| All three changes, and others of the protocol | 143 | 5.4, 12.7 | 0 | 0 |

The same group at 6 Mbit/s with contention, for 25 s. The second run had more than twice the wait for a core.

| Build | Events | CPU | Written, kB/s | False suspensions | p99, s | Converged |
| --- | --- | --- | --- | --- | --- | --- |
| Without the budget | 29,324 | 6.9% | 296 | 23 | 54 | No |
| With it | 13,615 | 5.4% | 212 | 13 | 23 | Yes |

Both are bad: a voter that gets no core for seconds is still suspended. The budget's cost on an idle machine was not measured. It should bring a busy group on a fast
channel near the latency of 1 Mbit/s. A fixed least period would also have slowed lone payments, for little gain: among 50 simulated voters, periods of 62, 81 and 111 ms took 2,398,
1,680 and 1,741 events for formation and 11 payments, at a p50 of 502, 553 and 664 ms.

## What remains

Release builds of 206cd8ce ran `peak.toml` for 40 s with seed 7, at a load average of 40 to 120. Two runs gave 3.8% of a core and 251 kB/s. **No removable item is large.**

### Writes

| Per node at peak, from `perf`'s block and syscall tracepoints on 20 nodes | Per second | kB/s |
| --- | --- | --- |
| The store's data: log, seal and redb | 9.2 syncs | 198 |
| The rollback counter | 3.3 syncs | 13 |
| The device store | 0.13 syncs | 2 |
| Inodes | 12.3 | 50 |

The guess of whole folios under [Floors](#floors) was wrong. This ext4 has no journal, so each `fdatasync` also writes the inode's page, for its modification time. A file system
with a journal should not; that was not measured. By `strace` on two slower nodes, the store's pages were 64% redb, 23% log and 13% seal.

A simulated group shows what a flush to redb holds. Two thirds of the flushes at peak, and nearly all in the kitty, are a checkpoint's.

| Mean per flush, seed 7 | `peak.toml`, 60 s | A kitty of 40 with churn at 6 Mbit/s, 600 s |
| --- | --- | --- |
| Pages written | 75 | 56 |
| Journal rows, which the log already holds | 23 | 14 |
| Header rows, of the same events | 20 | 15 |
| Snapshot and certificates, kB | 30 | 19 |
| Tables with under 1 kB of changes, each at least a page | 8 | 7 |
| Pages of the log, and seals, between two flushes | 39 and 23 | 23 and 16 |

So each event is written three times: to the log, as a journal row and as a header. The log's 8 commits per second, their seals and the counter are about 80 kB/s by themselves.
**70 kB/s therefore needs one copy of each event, and fewer commits or no seal.** Fewer commits delay results, and the seal detects damage. These were estimated and not built:

| Step | Estimated share of the writes | Obstacle |
| --- | --- | --- |
| Keep obsolete journal segments in place of header rows | 12% | Pins, compaction and a bound in bytes would have to work on segments. |
| A log of 2 MB that also takes checkpoints | 15% | Every file grows by 1.8 MB, and memory by about 1 MB. |
| Carry the small tables' changes from flush to flush in one row | 5% | A third location for a row |

### CPU time

Signatures take 22% at peak, 28 µs each against 25 in a batch of 16. The library's batches decompress each key again, about 2.5%, and take no decompressed key.
Waiting for the next poll and syncing take 3% each, and no other function has over 2% with its calls to libraries. The allocator's 11% has no caller above 0.8%.

| Change (kept) | Share of the profile before |
| --- | --- |
| A batch of headers is sorted once, instead of at each insertion | 0.9% |
| The compact encoding needs two allocations fewer | 0.5%, in the allocator |
| The citation delays are allocated once | 0.4%, in the allocator |

Together they took the receive thread from 4.13 to 4.00% and, with the nodes swapped, from 4.06 to 4.00%: medians of 40 nodes of each dev build in one group, seed 8.
They were not timed separately. Simulated histories are unchanged.

In a festival shard of 150 nodes a kitty's member took 1.0 to 1.7% in two runs, and a phone in no group 0.01%. Its profile resembles the peak's, so **the number of events sets
the cost.** The simulated kitty above made 13,853 events for its formation, 24 payments and its roster changes, and each node had about 24 checkpoints. The target of 0.45% needs
fewer turns per ordering, or sleeps that change no roster.

## What gained little or nothing

| Attempt | Result |
| --- | --- |
| Caching each voter's vote per slot (kept) | The election fell from about 10% to 2% of the profile of quiet groups. The peak group's CPU time did not change measurably: 3.98 and 4.06% before, 4.02 and 4.33% with every change here. |
| Scanning for proofs at the heartbeat, and keeping commit threads for 30 s (kept) | An idle node's timer wakes 1.4 times per second instead of 2.4. Idle CPU stayed at 0.16%. |
| One codegen unit per crate, and `huddle-node` optimized for size | 4.49 to 4.52% in one mixed group, and the same resident set |
| Those and mimalloc | 4.50%, and 1.4 MB more. The allocator's 10% of the profile is presumably cache misses. |
| Asking for a period of 1.7 commits on a slow disk | With syncs of 200 ms, 30 simulated voters made 6% fewer events, and p50 rose from 1.8 to 2.5 s. Such syncs still double a quiet group's events. |

## Floors

- **Idle CPU.** A cold wake-up costs about 150 µs on this virtual machine, and an idle member of 80 has 8 per second. Of its 0.16%, 0.035 is the API's thread, which the harness polls. The target of 0.05% needs fewer hellos.
- **Writes.** A busy payer's trace had 13 commits per second: 70 kB/s of log, 53 of seals and 14 of counter. That is twice the target before redb's 105 kB/s, so
  segments cannot reach it while each commit has its own pages and seal. They were not built. The kernel counted 80 kB/s more than the trace, perhaps for whole folios.
- **Memory.** Of 38 MB at peak, 20 are the binary's shared pages and 15 are private. A member of a quiet group has 7 to 11 private MB, and a phone in no group 3.7.

## Not built

| Step | Estimate, and what it needs |
| --- | --- |
| Segments in place of the write-ahead log, the journal's rows and the header rows | About 125 kB/s. Backups, deletion and the simulated disk assume one file, so segments must be extents of it, and compaction must move them. Evidence needs a bound in bytes, because events are longer than headers. |
| No seal per commit | 32 kB/s less. The seal is what makes damage to several last records an error, so it stays. |
| Fewer commits | A node has 8 to 18 per second, of at least two pages each. With the counter that alone exceeds 70 kB/s. |
| One DAG for gossip and consensus; incremental vote counts | About 3% and 4% of the CPU time, by the profile |
| Slower turns while no payment is unordered | A prototype saved 14 to 17% of a quiet group's events, and added 44 to 104 ms to a payment's p50. |
| Skipping turns for longer on a slow disk | A voter skips for at most 200 ms, so that nobody reports its silence. That report would have to allow for the disk too. |
