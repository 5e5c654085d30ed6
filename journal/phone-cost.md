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
