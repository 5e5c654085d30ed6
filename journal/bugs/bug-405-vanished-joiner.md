# Bug 405: a joiner that vanished stalled an idle group

Found by the membership tester and the history tester, both models. One of four voters stopped while the group was idle. A joiner was admitted and vanished, which left three of five.

## Cause

Silence is counted in blocks, so a voter that departed in an idle period still counted as live when the addition was sized.

## Fix

In version 4 only voters heard since the request count. That costs two blocks per batch of joiners.

In an older group the joiner's node waits until its `Join`, or a `Barrier`, is final. It then keeps the group ordering with further barriers until each
voter is heard or no longer counts as live, and only then signs its `Resume`. That costs a few blocks per join or return, and 1.5 s if a voter is absent.

A group of two had a wider window. While one voter was away, the other held a joiner's `Resume`, and both ordered it long after the joiner had given up.
There too the `Resume` now follows a final entry.

## Still open

A roster of one or two depends on the joiners that it adds, and no rule avoids that: the quorum of two is 2 and of three is 3, so the old voters are
no quorum of any larger roster. Undoing the addition would confirm entries without two-thirds of an epoch's voters. It is the limit that up to three voters must
all be present.

**Failed attempt.** A voter of such a roster withheld its signature of a checkpoint until it had heard each added member since that checkpoint began, and a waiting joiner sent a ping every 100 ms.
On the engine tests' lossless network, the joiner vanished at each of 100 times within 2 s of its start:

| Voters | Stalls now | With the prototype | Earliest time that stalls, now | With the prototype |
| --- | --- | --- | --- | --- |
| 1 | 94 | 67 | 120 ms | 660 ms |
| 2 | 94 | 75 | 120 ms | 500 ms |

The window only moves. Where the signature stays withheld, the idle group makes up to 33 blocks per second, and its pending checkpoint blocks every later one, as in
[bug 2922](bug-2922-unprobed-resume-stalls-revival.md). It was not kept.

Letting the founder vote alone until four members are
present, as a stall's till does, removes the stall. But one phone would then make payments final in a kitty of two or three, which the promise of two-thirds forbids.

## Tests

`roster_changes.rs` in huddle-ledger, with an expected failure for the open case. In huddle-engine,
`joiner_that_vanishes_at_any_time_does_not_stall_an_idle_group_with_a_departed_voter` and `joiner_that_departs_during_an_outage_of_a_group_of_two_gets_no_vote`.
