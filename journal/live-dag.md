# Representation and limits of the live DAG

## Problem

Every block recomputes rounds for about 350 live events, five times a second, and the simulator runs 80 nodes. The target was
10 µs per event. Forks must not make the cost or the memory unbounded.

## Representation

| Option | Memory per event | Result |
| --- | --- | --- |
| Ancestor bit sets | Grows with the live events | Not built: a flood makes it quadratic. |
| Vector clocks with a column per branch | Grows with the forks | Not built, for the same reason. |
| Vector clocks with a column per voter, and a value for "forked" | 2 bytes per voter | Chosen. |

Such a clock answers "sees", but not "is an ancestor" for a forker's events. So three definitions differ from the starting
design, and `docs/safety.md` proves the result:

- An event's round is at most one above its self-parent's, and is not inherited from other parents.
- Strongly seeing goes through each voter's latest seen event.
- In the `d = 2` election, round 2 votes yes if any strongly seen round-1 witness does.

| Version | CPU time per event in `huddle-bench sim` at peak, from `perf` on a loaded host |
| --- | --- |
| Scan all voters for commitments at each poll | about 16 µs |
| Count commitments as events arrive; look up voter ids in a table | about 9 µs |

These are single runs under different background load, so only part of the difference is certain: the scan was 31% of the
crate's samples. The largest item left is the strongly-sees count, at 28%.

## Limits on held events

A fixed quota per voter is wrong: a forker can spend its quota at one node and get another event cited by an honest one. So a
citing voter sponsors the event. A fixed sponsor quota is wrong too, because an honest voter can have accepted a full quota
from each of `f` forkers. So the limits rise when they stall an election.

What the tests found:

| Attempt | Failure | Fix |
| --- | --- | --- |
| Refuse all uncited events of an exposed forker | Two stalls in about 550 random DAGs: other nodes had decided a block with such an event, and changed the roster. | Accept them within the quota, but never cite them. |
| Raise the limits only when a quorum has nothing to add | Idle nodes never reached that state, because the only payload was behind the refused events. | A refusal keeps the node active. |
| The same | Seed 5434: voters that were a block ahead looked active, and the group stalled for good. | Count voters with incomplete events, if the refused event is complete. |

The literal implementation also disagreed once, at seed 156. It took any seen event as the intermediary for strongly seeing,
and the product takes the latest. Either is safe; the protocol page now states the second.

After the last fix, seeds 0 to 35,999 passed. Before it, the model check of the implementation passed at four steps, with
383,328 schedules. Nine seeded bugs in the commitment, fork, coin, fallback and creation rules were each caught by the tests.

## Room for every voter

The limits rose without bound, up to one cap of 65,534 events for all voters. While one of four voters was out of range, the
election looked stalled by the limits, so another voter's valid chain raised them until it had filled the cap. The returning
voter's events, and even a node's own, were then refused for good.

| Option | Finding |
| --- | --- |
| Never raise a voter's own window | Wrong: in a long election honest chains outgrow it, and nobody else cites them. A node cannot tell that from a flood during an absence. |
| An equal share of the cap per voter, sponsored events included | Not built. An honest voter cites what `f` dishonest shares hold, so its own share overflows at the other nodes. Any fixed sponsor quota has that circle, and two colluders would need only a few thousand events. |
| A window that grows with the election's round | Not built. After a roster change the rounds restart, and the chains stay long. |
| An absolute depth of 1,024, which no sponsor lifts; only forks count against the common cap | Chosen. Without forks, whatever one honest node holds fits every other. |

The flood now stops at 1,024 events instead of 65,534. Eighty voters survive a split of about 340 rounds instead of 273; four survive
340 instead of about 5,000, which their coins end long before. The worst case in memory rises from 65,534 events to about 64,510 plus 1,024 per voter.
Forkers that cite each other can still fill the common room. Closing that needs a reliable broadcast of each voter's chosen branch, as in
Aleph's alerts, which was not built.

A second stall needed no flood: two voters decided a block with a forker's commitment that nobody cited and a third had refused,
and became idle. The neighbor that serves an event now sponsors it, from a quota of its own.
