# Group commit

## Problem

Each submission had its own sync, under the engine's lock. A payer at 33 transfers/s therefore fell behind for good once a sync
took 20 ms, and could not receive or answer meanwhile. Each commit also wrote about 30 kB, for as little as 100 bytes of news.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where the sync runs | Batching under the lock would stop the queue from growing, but queries and the device's other groups would still wait. | A thread per active group. The store keeps the writes in its buffer, so reads need no second snapshot. |
| What continues meanwhile | Sending repair data would need the own event kept out of gossip and consensus until it is durable. Not built. | Only input. Nothing is signed or sent, so no frame can depend on an unsynced event. |
| When a submission syncs | Always at once; always with the next event, which would limit a sequential client to 4 calls/s at 80 voters | With the next event only if that is less than two commit durations away |
| Bytes per commit | redb copies a path of pages per table. | A write-ahead log of single pages in front of it |

## Figures

Real processes on a shared 32-core machine, with an `LD_PRELOAD` library that delays `fsync` and `fdatasync`.
`run scenarios/steady.toml --set group.members=20 --set duration_s=30 --set drain_s=20`, old and new alternately on seeds 33, 34
and 35.

| Sync | p99 at 5f53954, s | Pending of 4,400 | p99 at b8394f0, s | Pending |
| --- | --- | --- | --- | --- |
| 20 ms | 30.1, 29.5, 28.1 | 6 to 14 | 0.56, 0.59, 0.63 | 0 |
| 100 ms | 75.1, 75.5, 74.1 | 1,600 | 1.23, 1.27, 1.24 | 0 |
| 400 ms | 108, 108, 108 | 3,300 to 3,500 | 5.2, 4.0, 3.9 | 0 |

From 100 ms on, nearly every sync is an event's. At 80 members on a real, shared disk (seed 32, one run each), a node wrote
276 kB/s in 8.3 syncs/s before, and 97 kB/s in 7.6 after. p99 was 1.09 s before and 1.96 s after in that pair, on a machine that
other work overloaded; the simulator gives 0.94 s without sync time, and 0.98 s at 2 and at 20 ms.

## Wrong guesses

- The wait for the next event was first capped at 250 ms. With 400 ms syncs it had always expired during the previous commit, so
  every other commit carried no event, and p99 was 37 s. The simulator's `group.sync_ms` reproduced the real figure within 1%.
- A failed commit first took back all its submissions. But one of them may be in an own event that is sent once the disk has
  space, so that case answers `not_synced` instead.
- A commit that failed between two steps left the phase unchanged for one more step, in which the outbox saw the fault and marked
  sent entries as failed. The full-disk test found it before it was released.
