# A node's own lateness

## Problem

On a saturated core a node ran its timers before it read its socket, and called 1.5 s of its own work a pause. It then dropped its input, pulled and synced it
again, and reported the overflow of its socket as radio loss. Every member had to process the answers, and so became later still
([bug 2502](bugs/bug-2502-lateness-counts-as-loss.md)).

The invariant: a node's own lateness creates no request, loss report, suspicion or sync.

## Options

| Option | Result |
| --- | --- |
| No pull, ping or block timeout while input is over 120 ms old, with a 4 MB socket (the overload study) | p99 of 16 and 11 s in layout B. A flood can hold that test for good, and the default `rmem_max` was not tried. |
| Run the engine on the time of its input | Not built. Turns would leave in bursts, and purchase deadlines need the real time. |
| A thread that drains the socket during long work | Not built. With 416 KiB, layout B had 0 to 73 overflows in a million datagrams. |
| Compare each receive timeout with the time up to which input has been read (chosen) | Below |

The horizon needs no threshold and always advances. While the receive thread waits, another thread peeks at the socket, because a woken reader may have no core.

A stall of over 3 s still expires freshness. The node cannot tell its own work from a stop in the middle of that work, and its state is as old in both cases. Only the
drop and the sync depend on a gap in the input. Silence counts as a gap: Linux reports an overflow only with the next datagram, and a stopped radio never does.
So a late node on a silent channel still sends a sync request.

## Real processes

The study's `one_channel.sh`: 640 processes on one channel. A preloaded library capped `SO_RCVBUF` at 212,992 bytes. All rows have the corrected emulator. Each is one
run at seed 1, on a shared machine whose load average was 150 to 480, so trust the counts and the large ratios. Layout B puts three quarters of the nodes at 160 per core.

| Layout B | Peak group's p50, p99 | Unfinished | Overflows | Events sent again | Sync requests |
| --- | --- | --- | --- | --- | --- |
| 0.5.0's node | 8.4, 68 s | 157 | 14,832 | 19,694 | 968 |
| Horizon, two runs | 5.1, 10.5; 5.2, 9.5 s | 0 | 73; 0 | 6,789; 4,923 | 399; 236 |
| Horizon, `MAX_BUSY_FRACTION` 0.3 | 4.0, 6.8 s | 0 | 0 | 3,420 | 166 |
| Horizon, `MAX_BUSY_FRACTION` 0.2 | 4.7, 8.7 s | 0 | 0 | 2,903 | 138 |
| Horizon, a wait for a core counts twice | 3.1, 5.3 s | 0 | 0 | 2,942 | 161 |
| That, and the period fades within 8 s (chosen) | 3.8, 6.1 s | 0 | 0 | 3,137 | 169 |

The last two rows also have that hour's changes to the link scheduler and to catch-up. The first of them had 2.6 and 7.8 s at seed 2.

A fraction of 0.3 or 0.4 also slows voters that have a slow core of their own, and both fail the test in `slow_cpu.rs`; 0.3 has a p50 of 2.0 s against its limit of 1.8 s. Only a
shared core needs the headroom, so the node measures its thread's CPU time and doubles the rest.

The next table is layout A, at 80 nodes per core, with eight busy loops per core from 10 to 20 s. Cells are the peak group's p99 in seconds, by the time of submission.
They leave out two members whose last payments end when the load does, about 60 s later, as those of a sleeper do.

| Build | 0 to 10 s | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0's node | 6.3 | 12.3 | 5.4 | 3.8 | 2.4 | 2.2 | 2.1 |
| Horizon | 12.9 | 16.6 | 9.9 | 3.2 | 2.3 | 1.9 | 2.4 |
| That, and the double weight | 7.2 | 17.0 | 14.5 | 11.6 | 4.9 | 2.9 | 3.3 |
| That, and the period fades within 8 s (chosen) | 7.0 | 16.0 | 8.4 | 2.7 | 2.8 | 1.7 | 2.5 |

With the corrected emulator, 0.5.0 does not collapse in this case. The double weight at first made it worse: the period falls by an eighth of a second per second, so one
of 4 s lasted half a minute. It now falls to zero within 8 s. During the shortage and just after it, p99 is still 3 to 4 s above 0.5.0's.

**One slow machine is not shown to be harmless.** In layout A, one of the eight shards got four busy loops and syncs of 100 ms on average. Its peak members had a p50 of
6.2 s and sent no sync request. Payments between other members had a p50 of 2.2 s and a p99 of 5.5 s.
Their own cores were 77 to 100% busy, and the run has no control.

## Simulation

`Simulation::set_cpu_cost` charges time per datagram and per signature, and queues 256 datagrams meanwhile. 24 voters run at 30 transfers/s, 0.3 ms per datagram and
0.9 ms per signature, and 12 are 30 times slower for 10 s. "Without" is the same engine when the simulator reports no horizon and no overflow, so that it drops
its input and syncs as 0.5.0 did. Cells are seeds 1 to 4.

| | Without | With |
| --- | --- | --- |
| p99 from 10 to 20 s after the shortage, s | 10.4, 0.4, 0.5, 2.1 | 1.0, 1.5, 1.4, 0.8 |
| p99 from 20 to 30 s after it, s | 7.3, 0.4, 0.4, 0.5 | 0.4, 0.4, 0.4, 0.4 |
| Events sent again | 4,710, 2,462, 1,847, 3,577 | 65, 93, 87, 147 |
| Sync requests | 222, 105, 72, 138 | 6, 1, 2, 6 |
| False suspensions | 2, 4, 2, 3 | 0, 0, 0, 0 |

Simulated nodes share no core, so the needless work shows on every seed and the lasting collapse on one. On 0.5.0's own engine, seed 1 recovers within 10 s, and the
test of this case fails there only by its limit on events sent again. When 10 of the 24 voters needed 12 ms per datagram, their sockets
overflowed and they were suspended with the horizon too: 4 and 6 times, against 1 and 4.

## Wrong guesses

- The horizon alone seemed to exclude needless pulls. But a group of four was silent because it waited for the late voter's turn, and that voter probed just after it.
  A late step now restarts the probe timeout, once per progress.
- Catch-up names the present as its timeout after each symbol. Deferring that would starve a node that is always late, so it is exempt. Its retries share that
  timer, and can therefore still run ahead of the horizon by one batch.
