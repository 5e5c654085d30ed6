# Storage layout

## Problem

A node syncs 5 to 10 times a second, and must hold 3.24 million transfers in 100 MB and restart in 2 s. The figures are from
`cargo bench -p huddle-store` on a shared 32-core machine, one run each.

## Decision

Commit only a journal of events, and write the log and the state when a checkpoint is certified. A commit of 40 events with
40 parents each takes 78 µs in memory (208 µs on the loaded machine) and writes 31 kB, of which about 5 kB are events.
Decoding ten seconds of journal takes 21 to 51 ms. Writing accounts and log records in every commit was not built: each
further table costs a path of copied pages.

## File size

| Layout | File | Note |
| --- | --- | --- |
| Plain postcard records, all Merkle levels from 6, no submission ids | 71.3 MB | |
| Packed records, every third level, and 421,000 ids of 36 bytes | 80.2 MB, of which 56.5 MB allocated | The busiest payer |

Opening the second store, with every checksum verified, and restoring the ledger takes 65 ms. A page of 1,000 log records
takes 0.2 ms, 1,000 own records 1.3 ms, an inclusion proof 0.3 ms, and the longest scan for a peer 12 ms.

Entry tags then doubled the log, which would have doubled redb's length to 142 MB.

| Option | Result |
| --- | --- |
| Smaller redb regions, so that it grows linearly | The setting exists only in redb's own tests. |
| Report allocated blocks instead of the length | Not done. It would change the measure and not the file, and a copy or backup takes the whole length. |
| Map redb's address space onto the file in extents of 512 KiB, in the order of first writes (chosen) | 74.1 MB long and 74.0 MB allocated for the busiest payer and payee with 36-byte ids; opens in 138 ms with debug assertions. |

A member that joins at the end and backfills everything has 55.3 MB, although redb splits pages in half for keys that are not the
highest. [Commits](group-commit.md) have their own entry.

Eight real processes at b235ca1 ordered 3,256,701 transfers in 36 minutes, at 1,500/s with uniform payers, so that each paid as
often as the busiest of 80, under short ids. The largest store had 56.0 MB. Resident memory was 22 MiB, rose to 27 MiB within the
seventh minute for a cause that was not traced, and stayed there; its peak was 29.1 MB. A node that was killed at the end was current 0.97 s after
its restart.

## Wrong guesses

- redb doubles its length, so the first container kept that length in its header and extended the file only up to the last
  written page. It gained nothing: the file was exactly 17 × 1,024 pages long. The likely cause is that the buddy allocator
  uses the small blocks at the end of a new region first. The extent map handles that case.
- The first response to a full disk was to reopen the database. Opening writes, so reads failed for as long as the disk
  was full. The container now holds the refused writes in memory and replays them in order.

## Not built

Keeping every certificate would take about 24 MB in six hours with a tenth of the members asleep (2,900 epochs of 8 kB, by
calculation), so they are thinned.
