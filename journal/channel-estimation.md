# Channel estimation

## Problem

Gossip's period is inversely proportional to the airtime that it dares to use, and a run must stay under 70%. A node is
told neither bitrate nor loss. A gossip frame takes 1.8 ms of airtime and arrives with 20 to 100 ms of jitter.

## Options

| Option | Verdict |
| --- | --- |
| Back off on queueing delay | Not built as the main method. Voters take turns, so there is little queueing until the channel is full, and no signal at 67%. Kept as a guard. |
| Minimum delay of timestamped probes of two sizes | Not built. It gives the cost per byte but not the overhead per frame, which is almost half of a frame's airtime. |
| Count heard bytes over `1 - loss` | Gives the load but not the capacity. Used for the load. |
| Probe trains with the cross traffic counted, pooled by median | Chosen. One train is measured by every receiver, each with its own jitter. |

Probes have the size of the mean gossip frame, so the airtime of that size is right even where the split into bitrate
and overhead is wrong. With 400 bytes of overhead the fit once gave 404 kbit/s and 90 bytes, and utilization was 0.670.

## Measurements

Utilization from second 20 to 40 after a cold start, with a stand-in for gossip, on five seeds
(`crates/huddle-link/tests/link/estimation.rs`, before the last four changes below).

| Channel | Members | Lowest | Highest |
| --- | --- | --- | --- |
| Default | 80 | 0.668 | 0.674 |
| 500 kbit/s | 80 | 0.657 | 0.675 |
| 2 Mbit/s | 30 | 0.666 | 0.678 |
| 100 kbit/s | 5 | 0.594 | 0.726 |
| No frame overhead | 40 | 0.658 | 0.673 |
| 400 bytes of overhead | 80 | 0.668 | 0.714 |
| 50% loss | 80 | 0.663 | 0.679 |
| Fades, 250 ms latency, 100 ms jitter | 80 | 0.659 | 0.702 |
| Access point relay | 80 | 0.655 | 0.676 |
| Three hops | 40 | 0.622 | 0.681 |
| Four groups | 80 | 0.666 | 0.680 |

## What was wrong on the way

| Symptom | Cause and change | Result |
| --- | --- | --- |
| Five members at 100 kbit/s used 0.53 to 0.56 | A receiver left its own frames out of the cross traffic. | 0.58 to 0.77 |
| 500 kbit/s used 0.634; without repayment, 100 kbit/s used up to 0.90 | Gossip repaid start-up probes afterwards. Their expected cost is now taken from the share in advance, and large probes are limited by airtime. | Table above |
| Four groups used 0.68 to 0.72 although every model was within 3% | One sender's train halved the effective number of foreign senders. Their rates now average over 8 s. | 0.666 to 0.680 |
| `shared_unicast` used 0.88 to 0.98 | The train itself was multiplied by the number of hidden senders. | 0.64 to 0.70 |
| A mesh with 180-byte frames used 0.74 of a link | Fragments and their repair symbols were not charged to gossip. | 0.51; p99 from 7.1 to 3.9 s |
| Joiners overloaded slow channels | Only gossip triggered trains, and a forming group has little. Messages now do too. | With an access point, 80 members formed in 90 s rather than not in 150 s |
| Four groups that start together: p99 of 9 to 14 s | Each woke with the whole target. An idle group now reserves airtime for idle neighbors. | 1.0 to 4.3 s on four seeds; other changes landed in between |
| Three hops used up to 0.74 | Samples from a small roster were scaled by the later ratio of hidden voters. Each sample now keeps its own estimate, and a growing group discards old samples. | 0.54 to 0.63 on six seeds |
| An access point's 62 kB/s was estimated at 617 kB/s for good | Inferred: one compressed train made all others outliers. A lone fastest train is now ignored. Widening the bounds by Student's t was tried for another case and dropped without a measured gain. | Campaign seed 300424 passes |
| Three flooders among 22 | Tried and removed (commit 2853461): gossip backed off by up to 30% on a full channel, more than the 15% that the flooding test allows. | p50 from 3.2, 3.4 and 5.5 s to 2.0, 2.1 and 4.7 s; p99 was worse on two of the three seeds |

## Misses

Eighty voters that all start cold at 100 kbit/s assume 1 Mbit/s, and keep the channel full for over 40 s before the
guard drains it. Twenty members did not form within 150 s at that bitrate.
