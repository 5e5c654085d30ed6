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

## Not built

| Step | Estimate, and what it needs |
| --- | --- |
| Segments in place of the write-ahead log, the journal's rows and the header rows | About 125 kB/s. Backups, deletion and the simulated disk assume one file, so segments must be extents of it, and compaction must move them. Evidence needs a bound in bytes, because events are longer than headers. |
| No seal per commit | 32 kB/s less. The seal is what makes damage to several last records an error, so it stays. |
| Fewer commits | A node has 8 to 18 per second, of at least two pages each. With the counter that alone exceeds 70 kB/s. |
| One DAG for gossip and consensus; incremental vote counts | About 3% and 4% of the CPU time, by the profile |
| Slower turns while no payment is unordered | A prototype saved 14 to 17% of a quiet group's events, and added 44 to 104 ms to a payment's p50. |
| A longer period on a slow disk | Syncs of 200 ms added 55% more events in a simulation. |
| A `CommitPipeline` component | `engine/commits.rs` is still part of `Engine`. |
