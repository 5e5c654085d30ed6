# The emulator's delivery threads

A full group needs 20,000 to 25,000 deliveries per second. The first emulator sent them from one thread, on the guess
that a loopback `sendto` takes about 5 µs. On a virtual machine that thread used 25 to 40 µs of CPU time per delivery,
presumably because the sender pays for waking the receiver. It saturated, the nodes answered the delay with more
requests, and the backlog grew without bound. The emulator's own lateness histogram showed it.

`steady.toml` on 32 vCPUs shared with other jobs, one run each:

| Emulator | Lateness p50 | Lateness p99 | Result |
| --- | --- | --- | --- |
| One delivery thread | 0.3 ms | 2.8 s | 5,278 transfers pending |
| The same, second run | 11.9 s | 56.6 s | 9,241 pending |
| 8 threads, sharded by receiver | 0.6 ms | 109 ms | all final, p99 9.9 s |
| The same, with priority over the other jobs | 0.3 ms | 4.1 ms | all final, p99 2.0 s |

The protocol also changed between these runs. The last row needed more than `nice`: with Linux's autogroup scheduling,
all 80 nodes of a run share the weight of one terminal session.

Sharding by receiver keeps each receiver's frames in order. The model schedules deliveries one latency ahead, so each
thread wakes only for its own. Frames more than 2 s late are now dropped, which bounds the backlog.

Faults and statistics are methods of the in-process handle. A network control protocol was left out: both of its users
embed the emulator, and an unauthenticated port that can partition a test is a liability.

## Bundles replace the threads

At 50 nodes per core one `sendto` per delivery was still too much: in a burst the delivery threads shared the cores with
dozens of runnable nodes, ran 2 s late and dropped frames. But the model knows every delivery one latency ahead. So the
emulator now sends a station all its scheduled frames in one datagram, 20 to 50 ms early, and the station holds them
until they are due. One delivery thread suffices, and a late one does not change the spacing of arrivals, from which the
link estimates the bitrate.

In profiles of 60 nodes in two groups at 0.5 transfers/s, the delivery thread fell from 13% of the busy time to about 2%.
One datagram per machine with a local fan-out would save more across machines, and was not built: it needs a second
relay on every machine, for at most those 2%.
