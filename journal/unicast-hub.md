# Closed-loop pulls, the hub and congestion control

[Pulls](pulls.md) have replaced the exchanges and the hub's failover rules of this entry. The roofline and congestion control remain.

On `shared_unicast`, p99 was 30 s at 20 members, 53 s at 40 and 110 s at 80, and about 2.5% of the campaign's runs failed.
All figures here are from the simulator, with one seed unless stated. Other changes landed in between.

## Roofline

The target is 84 kB/s of a 1 Mbit/s channel. An empty event has about 80 bytes, a transfer adds 10, and a frame costs 109.
With copies each pair of members pays a frame and about 1.6 times the event. With full frames and exact retransmission it
pays 1.35 times the event. A transfer takes about 3.5 periods.

| Members, transfers/s | Computed latency with copies | With full frames |
| --- | --- | --- |
| 20, 150 | 7 s | 3.5 s |
| 40, 50 | 20 s | 10 s |
| 80, 10 | 66 s | 30 s |

Signatures dominate the second column, so no topology does better. On paper a token ring is bound by latency, and random
pull gossip spends its saving on the rounds that an event needs to spread. Only a star gets full frames in two hops. It is
built as pulls, so that any member can stand in for the hub and random exchanges remain as the fallback.

## Speed

| Change | Run | Before | After |
| --- | --- | --- | --- |
| Hub and closed-loop pulls | 20 members, p99 | 30 s | 8.1 s |
| The same | 40 members, p99 | 53 s | 23 s |
| A symbol per frame instead of two copies | 40 members in 180-byte frames, p99 | 7.8 s | 1.2 s |
| Silent links count as links, so pings are not flooded; with a cap on a joiner's message debt | 80 members, p99 and formation | 114 s, 894 s | 90 s, 666 s |

At 10 members and 1 Mbit/s a forced hub had p99 3.6 s against 2.1 s with copies, which set the threshold.

A crowd on own links got slower at first. Formation of 80 members took 43 s before, 113 s when all pulled from the voters,
73 s with 8 pullers per voter and backpressure on turns, 50 s with a new source for every pull and 8 ms of period per
voter, and 46 s with 3 pullers per voter. The 79 joins are about 35 kB, which each of 79 members needs from two voters.

## Liveness

The benchmark was 38 to 52 scenarios that had failed in some version, at one to three seeds each, and the figure is the
mean time to converge, cut off at 200 s. Its noise is about 4 s.

| Option, alone | Without | With | Kept |
| --- | --- | --- | --- |
| Congestion control by queueing delay | 90 s | 67 s | Yes |
| A limit on the bytes that a node pulls | 65 s | 67 s | No |
| The direct period bounded by the cost model | 62 s | 67 s | No |
| A target of 85% | 78 s | 75 s | No |
| No slow yielding to control traffic | 78 s | 74 s | No |
| Other frames count a tenth of the copies, not half | 78 s | 74 s | No: p99 at 10 members rose on two of three seeds |
| Pulls from 6 gaps on, not 24 | 69 s | 66 s | No |
| No coded repair above a period of 1.5 s | 69 s | 74 s | No |
| The hub | 69 s | 71 s | Yes, for speed |

The first closed-loop version collapsed as the open loop had. Answers waited seconds in the radio's queues, so every
timeout fired, and the saturation guard then held the estimate at a sixth of the bitrate for 100 s. On a saturated channel
the hub also gets only one sender's share, so its pullers took it for failed and pulled from each other.

With 12 members and 4 joiners at 250 kbit/s, the mean time to converge over 24 seeds fell from 93 s to between 43 and 46 s,
and formation from 96 s to 59 s. Without the hub it was 56 s.

## Wrong guesses

- I expected the hub to clean the campaign. It gains little up to 13 members. On fresh seeds 8 of 349 runs failed, against
  10 of 357 before.
- Requiring a 20% saving of the hub sent 20 members at 150 transfers/s back to copies, with p99 68 s. The cost model
  understates the repair data of long events.
- A non-voter that was fetching a checkpoint did not pull. The second voter of a group then never learned of its admission.
- Pulling only from voters stalled meshes in which joiners had replaced the links between voters.
- An answer that began with no new event counted as unreadable. Duplicates triggered that, and explicit events then slowed
  the crowd. Only a rejected event counts now.
- Exchanges instead of pushes in a mesh on own links gave p99 8.4 s against 3.3 s at 40 members. Pushing to 3 neighbors
  instead of 6 gave 5.5 s.

## Misses

- The campaign is not clean. Most failures are groups of 9 to 18 at 250 kbit/s that need 100 to 200 s: a join takes about
  25 periods of 2 to 4 s.
- 4 members and 24 joiners on 6 links stall on four of five seeds, and did on two before. Joiners separate the voters and
  fetch no checkpoint, probably because the last certified one is older than the roster in their invites.
- 80 members on `shared_unicast` have p50 50 to 67 s, about twice the roofline. Hellos, stall checks and backfill take
  part of the channel, and formation takes 11 minutes.
- At 10 members and 150 transfers/s, p99 varies from 2.3 to 8.1 s between seeds. The cause is not traced.
- The mesh on own links is no faster. Each link needs its own coding, since one lost frame holds up all later events.
- 80 members on own links still form in 44 to 48 s, and in 153 s with 180-byte frames, where 8 live voters were suspended.
- `unicast.toml` had p99 2.8 s on real processes, on a machine at three times its cores' load. It has 1.7 s in the simulator.
