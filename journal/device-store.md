# The device store

## Problem

The state directory held seven kinds of file besides the counters, five of them mirrored in the data directory, each with its own merge rule. A draw
replaced two files, with four syncs and a rollback if the second failed. One of those paths missed a sync (809), and one index missed a fact (871).

## Options

| Option | Finding |
| --- | --- |
| A group's `Store` | It writes while it opens, so a full disk would hide the tickets and the id index. |
| redb alone | It has the same problem, and a commit writes about 30 kB. |
| An append-only log of our own | The smallest file, but a second implementation of torn writes, failed syncs and compaction. |
| The store's database without a group, `TableFile` (chosen) | 70 new lines. It defers the writes of opening, and has the simulated disk's tests. |

Everything is read from memory, and one function merges a row from another copy. The export is a second file of the same format. A snapshot file would have
rewritten every id and statement at each change.

## Ids without a sync

A sync per submission would have added one to every payment. The write-ahead log allows one record that is not durable, so an unsynced write puts the pending
rows where the next commit will overwrite them. They survive a kill, as the old append did. Once they exceed a page, a real commit follows. A purchase's id
is synced, because a lost one can pay twice at another stall.

## Tickets

The plan had only grow-only tables in the export. Usage is there too, unsynced. It shows a moved ticket's last known value, and it prevails if it is ahead,
which keeps the old defence against a restored state directory. A ticket that only the export has is unverified.

The plan also had a reservation table keyed by incarnation. Incarnations were not adopted, and a ticket's signed ranges per group already are its reservations.

## Migration

An old release may run between two attempts, and spend. So the old counter prevails as long as it exists, and the new release signs nothing until it has
replaced the counter with a tombstone and the ticket file with version 3. Removing the counter would not do: an old release would then accept the ticket's text
again as unused. For that reason a new device writes the tombstone too.

A backup from release 0.1.0 under the 0.1.0 binary reads no counter, and nothing can stop it.

## A damaged file

One file now holds what several did, but a group must keep running (REC-12). The export then stands in for everything except tickets, and the damaged file is
kept. A damaged export is renamed and rebuilt.

## Cost

A restart and stop of a node without groups makes 17 syncs, where 0.4.1 made none. At a load average of 100, the median of 9 such starts rose from 11 ms to
58 ms, but the new binary was a development build and the old one a release build. The export takes 72 kB of disk on the fixture's customer.
