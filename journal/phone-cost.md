# What a node costs, and how it receives

The target is 5% of a core and 32 MB at peak. All figures are from real processes on a 32-vCPU virtual machine that
other jobs kept at a load average of 15 to 70, so CPU figures differ between runs by more than most changes gain.
Each is a single run with seed 1.

## The first measurement

`steady.toml` at a869b6b: 7.4% of a core, 212 wake-ups/s, 29.1 MB. The profile was flat: signature checks 22%, gossip
18%, libc (mostly the allocator) 16%, kernel 13%, consensus 12%, store and redb 3%. The guess that syncs would dominate
was wrong. Each frame woke the node, and presumably found its caches cold.

## Batching received frames

While frames arrive densely the receive thread sleeps between batches. It stops 2 ms before the engine's next timer, so
the node's own event still cites everything that has arrived. To cancel the machine's noise, the three settings ran on
different nodes of one 80-member group. Medians over 20 s:

| Batch interval | Nodes | CPU | Context switches/s |
| --- | --- | --- | --- |
| none | 22 | 6.7% | 260 |
| 10 ms | 26 | 6.1% | 184 |
| 20 ms (chosen) | 32 | 5.1% | 108 |

It can delay a final entry by up to 20 ms. That cost was not measured by itself.

Batching, like a disk sync, would distort the arrival times from which the link estimates the bitrate. So arrival times
come from the kernel (`SO_TIMESTAMP`). Both changes landed together in 643dd12.

## Memory

Half of the resident set is the binary's own code. Optimizing `huddle-cli` and `huddle-api` for size cut the text
segment from 16.4 to 12.9 MB. One codegen unit for every crate gave 11.9 MB, and was not kept because it serializes
the build. The heap peaked at 10.3 MB under heaptrack, 6.7 MB of it allocated by gossip for events that are retained.

## Where it stands

| Run | Commit | CPU | RSS | Wake-ups/s | Written |
| --- | --- | --- | --- | --- | --- |
| `peak.toml`, 100 s | d845e84 | 7.2% | 27.8 MB | 92 | 314 kB/s |
| `steady.toml`, 35 s | d845e84 | 5.9% | 28.1 MB | 97 | 285 kB/s |
| `steady.toml`, 40 s | 643dd12 | 4.9% | | 101 | 297 kB/s |
| 20 members, 0.2 transfers/s | 643dd12 | 0.46% | 21.6 MB | 15 | 37 kB/s |
| 20 members, idle | 643dd12 | 0.12% | 20.2 MB | 5.6 | 5.5 kB/s |

The CPU target is missed. Why `peak.toml` cost more than `steady.toml` was not determined. A node syncs about 7 times a
second at peak. Signature checks are the largest item, a quarter of the time; checking each batch of frames together
is the next thing to try. Caching decompressed keys would save about 2%, going by the profile.

Small busy groups write more, because their period is shorter: 1.2 MB/s at 16 members and 150 transfers/s (6e1c991).
Each commit rewrote 6 to 8 pages of redb.

## Vectorization and coding

A later profile put `add_scaled` first at 11.5%, and `find_strongly_seen_quorum` at 6.1%. The latter had no vector
comparisons in `huddle` and 38 in `huddle-bench`, from the same build. LTO optimizes the whole binary at the level of
its last crate, so optimizing `huddle-cli` for size had disabled loop vectorization in the node, but not in the simulator.

Four builds shared one 80-member group, about 20 nodes each: `steady.toml` for 25 s, at a load average of 27 to 200.
Each cell is the median CPU over 12 s, then the median and the largest peak RSS in MB. Seed 1 read RSS before the end
of the run, in which one node later reached 33.1 MB.

| Seed | Before (339a7a4) | Gossip changes | Those and no LTO (chosen) | Those, LTO, `huddle-cli` at level 2 |
| --- | --- | --- | --- | --- |
| 1 | 6.15%, 29.0, 30.2 | | 4.87%, 30.2, 30.6 | 4.97%, 30.9, 31.2 |
| 2 | 7.93%, 29.5, 30.7 | 7.79%, 29.5, 30.6 | 7.24%, 30.6, 31.9 | 7.07%, 31.3, 32.3 |
| 3 | 6.78%, 29.9, 32.3 | 6.67%, 29.9, 30.1 | 5.99%, 31.1, 31.3 | 5.91%, 31.8, 32.8 |
| 4 | 6.88%, 26.9, 28.2 | 6.56%, 27.0, 28.2 | 6.10%, 28.2, 29.2 | 5.99%, 28.8, 30.0 |
| 5 | 6.59%, 31.1, 33.1 | 6.03%, 31.3, 32.6 | 5.34%, 32.4, 36.1 | 5.26%, 33.2, 35.1 |

All runs converged without violations. Only seed 4 met the latency limit; the others had a p99 of 9 to 29 s. A
40-member simulation wrote the same history and report before and after the gossip changes.

The two gossip changes together saved 2 to 8% of the CPU time. They were not timed separately, so their single gains
are shares of the profile of seed 5.

- **Summing chunks by the nibbles of their coefficients**, with one window lookup per section instead of per symbol.
  Multiplication and lookups fell from 13.3% to 4.9%. But `memmove` took 4.3%, against 1.1% in the earlier profile. The
  guess that `add_scaled` was bound by arithmetic was partly wrong: cache misses presumably moved to the padding copy.
- **Not comparing empty hash prefixes.** `memcmp` fell from 4.2% to 1.3%.
- **No LTO** (c259479) saved a further 7 to 11% and cost 1.2 MB. The commit before it is the smaller, slower build. The
  effect on the simulator and the mobile libraries was not measured.
- **LTO with `huddle-cli` at level 2** was within 2.5% of that and cost another 0.7 MB, so it was not kept.

Both targets are still missed: CPU in four runs of five, and memory in two. Of the resident set, 9 MB is code and about
12 MB is heap.

Not tried, with their shares of the profile: caching decompressed keys (under 2%), parsing compact events once (under
1%), serializing hashes as slices (under 1%), fewer allocations (7%) and fewer disk writes. Retaining ordered events
without their parents' hashes is the largest saving of memory left, but a node could then not serve whole hashes for
an event whose parents it has pruned.

## Timers on the receive thread

A busy node woke its timer thread for every deadline and to rearm it, and its receive thread twice per batch. Now the
receive thread, while frames are dense, does one timed wait per batch and runs the timers itself.

Each of four 4-core machines ran each variant once, in rotated order: 60 nodes in two groups at 0.5 transfers/s. The
cells are medians of whole-machine figures. The machines' speed drifted by more than the differences in CPU time, so only
the context switches are conclusive.

| Variant | Context switches/s | Cores, median and range |
| --- | --- | --- |
| Before (5f53954) | 12,250 | 0.75, 0.59 to 0.96 |
| Bundles from the emulator | 10,210 | 0.83, 0.67 to 1.09 |
| Those and timers on the receive thread (865908f) | 8,250 | 0.75, 0.69 to 0.83 |
| Those and 1 ms of timer slack (chosen) | 7,470 | 0.64, 0.53 to 0.68 |

The slack used less CPU time than the row above it on all four machines, both under load and during formation.

Moving the timers first broke the detection of pauses. The timer thread had usually run before the receive thread after
SIGCONT; now the engine read stale frames first and took them for recent ones. A fault run on real machines found it.
