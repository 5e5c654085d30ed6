# Bug 458: leaves just after a join dissolved the group

Found by a tester of the core fixes, a model. Both voters of a group left just after a third member's `Join`, and the group dissolved although the joiner
was present. On real processes that happened in 6 of 8 runs, and in none of 4 with 0.3.0. It was never released.

## Cause

Since the fix of bug 405, a node signs its `Resume` only after its `Join` or `Barrier` is final, at a roster of two or before version 4. Both `Leave` entries
could fall into that gap, and the ledger then found nobody queued.

## Fix

The ledger's rule is released, so the leaver's node waits. A voter that has applied such a `Join` or `Barrier` signs its `Leave` after that account's
`Resume`, or after 10 s and 20 periods. Entries after the leave request do not extend the wait, so a join that is not final by then can still lose the race.

The first attempt tracked only `Join`. A suspended member that had just woken still lost its group, in 1 of 4 runs.

With the fix, the third member continued as voter and host in 12 of 12 runs after a join, and in 8 of 8 after a wake.

## Cost

| The joiner is killed | The leaves |
| --- | --- |
| Before it sends its `Resume` | End after 11 s instead of 1 s, and the group dissolves. |
| After it | Are final, but both nodes stay in `leaving` until the joiner returns, because the new roster needs all three. |

The second row is the open case of bug 405. With a kill as soon as the `Join` was final, it occurred in 9 of 16 runs, against 2 of 8 before this fix and 4 of 4
with 0.3.0. A timeout there would leave a returning joiner without a quorum for good. When the joiner was restarted after 15 s, both leaves ended in 4 of 4 runs.

## Tests

In huddle-engine, `joiner_continues_the_group_if_every_voter_leaves_just_after_its_join` and
`woken_member_continues_the_group_if_both_voters_leave_just_after_its_barrier` fail without the fix. `leaves_complete_if_a_joiner_stops_before_its_resume` covers the timeout.
