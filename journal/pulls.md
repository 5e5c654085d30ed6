# One kind of pull

## Problem

At `879a761` there were 15 ways to obtain an event, among them requests with substitutes, [subscriptions and bridges](multi-hop.md), and
[pushes](unicast.md) and [exchanges](unicast-hub.md) on unicast media. Each had its own budget and backoff, and liveness depended on how they interacted.
Once [sync](catch-up.md) alone kept a group live and the [scheduler](airtime-scheduler.md) bounded the airtime, all of them could become one
accelerator: a pull, of which a server keeps the latest per requester. That is `3c1be1e`; its parent has the old mechanisms.

Results are from the simulator, at 80 members unless stated, mostly with one seed and in shortened runs.

## What failed

| First version | Symptom | Now |
| --- | --- | --- |
| A pull names no server, and every holder answers | Storms of answers | A pull names one voter. For the few that do not, holders wait a random time and the first answer cancels the others. |
| A member takes no turns while sync says that it is far behind | In a stalled group that flag stopped all turns. | Turns stop only if gossip also sees the group far ahead, or during the sync after a start or a pause. |
| A summary holds only each voter's contiguous prefix | A member with 55% loss received the same events again and again, and never caught up. | A summary in a pull has a mask of the events received after each gap. |
| The backoff counts attempts | The same member; changed together with the mask | It counts the answers that the measured loss would have let through. |
| A voter's later events renew the search for one that it withheld | 247 pulls in 10 s among 6 members | Only another voter's citation renews it: under 60. |

## Polling in a mesh

In a mesh an event moves one hop per pull, so the interval between pulls sets the latency.

| Interval, in round trips | Copies of an event that the period allows for | p99 |
| --- | --- | --- |
| 1.15 | | 9 to 13 s |
| 0.5, so that pulls overlap | 3.5 | 5.0 s |

A device's own link uses the second row. A shared unicast channel keeps 1.15, because there every duplicate costs all members.

## What it costs

- Pulls are unsigned, so a member that forges another's address can replace that member's queued answer. Sync's requests are signed after two
  failures, so the victim loses only time.
- Without subscriptions, a member that hears only about two voters gets no extra repair data. It follows by pulls and sync, seconds behind.
