# Recovery without congestion collapse

The [scheduler](airtime-scheduler.md) has replaced the budgets and pacers of this entry.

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

## Feedback that sustained itself

Two partitions in 90 s (40 of 80, then 27) still did not converge: 3,238 transfers stayed pending, with a stall of 17.7 s.

| Cause | Change |
| --- | --- |
| The 27 waited for a checkpoint while the 53 kept creating events, and the 53 kept creating events because a quorum, the 27 included, was doing so. Only the limit of 40 such events ended it, with 3,200 events to replay. | Frames say whether their sender has a backlog. Only turns without one show that the group advances. |
| The backlog counted as loss and its age as fading, so repair data grew fourfold on a saturated channel. | Loss and fades come from gaps in each neighbor's own turns. Retransmitted events earn no symbols during a backlog. |
| Feedback moved the period only after about 5 s, and the guard allowed 114% of the channel. | The period keeps the overheard turns between 82% and 125% of the share. |
| Each side created 8 events per voter before it stopped. | 5. |
| Every catch-up check postponed requests for 4 s, and checks came every 2 s. | Requests wait only while a checkpoint is being fetched and the group advances. |

Together these give no pending transfer, a longest stall of 0.7 to 1.9 s, and the full rate about 4 s after a heal. They
were not measured one by one.

Wrong guesses: the stall looked like misread parents after a restore; a dump of each node's gaps showed 27 nodes that
requested nothing. A flag for "I finished a block recently" failed both ways: a healing group finishes tiny blocks, and a
fading one finishes them 3 s apart. Coded answers to large requests would need about 1.35 rounds instead of 3.3, and were
not built.

## Urgent blobs on a congested channel

With an unconditional guaranteed rate for urgent blobs (39668fe), campaign seed 0 at 80 members, 14 of them attackers, never
converged: checkpoint symbols were 46% of the honest bytes, and each epoch suspended another lagging voter. The table has the
slowest joiner's arrival in that scenario, by seed.

| Option | Seeds 0, 1, 2, 3 |
| --- | --- |
| Unconditional rate | Never, 24 s, 61 s, 27 s |
| Anchors limited to three per voter, since they had grown to 30 kB | Never, 20 s, 85 s, 30 s |
| Three times the time per symbol before a fetch fails | Never, 20 s, 47 s, 34 s |
| No symbol beyond 200 ms of backlog, with which a flood stops transfers | 19 s, 22 s, 35 s, 22 s |
| Beyond that backlog a symbol waits up to 80 ms more | 31 s, 20 s, 49 s, 35 s |
| Up to 200 ms more (chosen) | 18 s, 17 s, 29 s, 17 s |

It costs the slower joiner of `dishonest.toml` 6 to 7 s (22 s instead of 14 and 16 s, seeds 1 and 2). `queue.toml` is unchanged.
