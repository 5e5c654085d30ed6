# Snapshots that take longer than the buffer covers

## Problem

A checkpoint is useful only while the member's buffer of frames, at most 16 s, continues it. At peak load the journal grows faster than a stream delivers it.
The ledger allows snapshots of many megabytes, and a stream has about 20 kB/s ([2412](bugs/bug-2412-large-snapshot-never-arrives.md), [2413](bugs/bug-2413-snapshot-above-the-blob-limit.md)).

## Options

Only the last was built. The others were rejected by calculation.

| Option | Finding |
| --- | --- |
| Bound the state in the ledger | It changes a rule, and so needs a format version. |
| Pin one checkpoint and its journal | The journal after a transfer of a minute is larger than the snapshot. |
| Content-defined parts of each new checkpoint | Every payment changes its account's part. With 80 active accounts and parts of 8 kB, each checkpoint differs by up to 640 kB. Parts of 256 bytes need a tree of indices, and a round trip per level. |
| Extend the dictionary with requests, expenses and ranges | It has to know each large structure of the ledger, and a request would list thousands of tags. |
| **Parts of a fixed base, then a byte-level delta** | The slow step does not depend on the group's progress, and the step that does is as short as an ordinary state. |

The checkpoint commits to one hash of the whole snapshot, so a part cannot be verified against it. A forged index therefore wastes an attempt, which it can prolong to twice its timeout at first.
The memory for an unverified base is limited to 16 MiB and four times the received bytes.

`SyncState` cannot get a field without breaking release 0.5.0, so the progress follows a marker in `chunk_tags`.

## Result

In the crate's test network (1 Mbit/s, 20% loss, a checkpoint each second, two servers that leave in turn), a snapshot of 1.36 MB took 2.23 MB of symbols. Loss alone requires 1.71 MB.
Most of the remainder is presumably the margin that each part gets.

## Limits

- The parts are in memory, so a restart of the process fetches those again that its own snapshot lacks.
- The time is still the size over the stream's rate. The largest state that the ledger allows, 1,024 accounts with 2,048 ranges each, is about 150 MB and was not run.
- Mixed groups were tested only by removing the marker from a request, not with the binary of 0.5.0.
