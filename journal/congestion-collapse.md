# Recovery without congestion collapse

## Problem

Each layer passed its own tests, and together they stalled for good in formation, `queue`, `partitions` and `crashes`. A
per-second table of offered bytes by kind of traffic, from the simulator's trace, showed 200 to 1,100 kB/s offered to a channel
of 125 kB/s. All figures are single simulator runs with seed 1. Other changes landed between the rows, and changes in one row
were measured only together.

## Causes

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| 80 members never formed | The retries and probes of 79 joiners left the founder 1/80 of the channel. | Joiners share a fifth of the channel. | Formed in 15 s |
| 21% of the events were missing after a restore | Buffered frames were replayed with the present time, frames of the next epoch in a second pass, and frames that had waited in the socket as if new. Repair coverage was unreadable. | One pass at the original times. Datagrams buffered during a stop are dropped. | `queue`, 100 s: p99 from 1,819 to 949 ms for the last two causes |
| A 40/40 partition had not recovered 12 s after it healed | 640 events had to cross within a recovery budget of 25 kB/s, and their absence counted as loss, which inflated the repair data. | A voter may spend the airtime of its skipped turns, up to 1.35 times its share in all. The backlog does not count as loss. | First final transfer after 1.4 s, full rate after about 4 s |
| 26 returning members installed a checkpoint that left 900 gaps | They had kept hearing each other, and claimed a long buffer of frames. | The buffer starts with the first frame from the group ahead. | 0 to 20 gaps, and still a collapse |
| The same crowd drew 500 replies per second | 26 history fetches ran at once, and each retry doubled its responders. | They take turns, after their pending entries. Carry pacing counts them. | Converged; longest stall 0.65 s |
| A sleeper needed two catch-ups | Old offers in its socket said that it was close. After a slow transfer it also counted as far behind at once. | Those datagrams are dropped, and a restore gets 3 s more to fill its gaps. | `queue`: arrival p99 from 6.3 s (180 s run) to 3.3 s (150 s run) |

## What failed

- Giving the skipped turns' airtime to the group's shared bucket. All 80 voters saw it available at the same moment, and offered
  up to 1,117 kB/s. Only a limit per sender bounds the sum without feedback. The same run showed that a responder queued one
  event many times while it waited for its budget.
- Suppressing a probe whenever any summary is heard. It broke the mesh test, and would let one member suppress all probes. The
  deferral is now bounded.
- Ignoring loss for as long as a backlog exists. Over three hops the backlog never ended, and nothing was ordered.

## Wrong guesses

- The formation stall looked like a node that could not read summaries of a later epoch. That gap was real and is closed, but
  closing it did not end the stall.
- The crowd looked like it needed one pacer for all messages in the link. Removing the two triggers was enough at 1 Mbit/s.
  Messages are still not paced by the channel's rate, and a 125 kbit/s channel with five simultaneous joiners can collapse.
