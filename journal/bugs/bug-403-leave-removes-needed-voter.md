# Bug 403: a leave removed a voter that the quorum needed

Found by the membership tester and the history tester, both models. With one of four voters absent, a leave gave a roster of three that included the absent one, and payments stayed pending.

## Cause

The deferral of a notice judged a roster without silent and sleeping voters, which `min_voters` then put back.

## Fix

In version 4 the planner judges the roster that results, and retains as few leavers as its quorum needs. In an older group the leaver's node wakes the group, and signs its `Leave` only
once the others that it hears are such a quorum.

The cost is that `leave` stays pending until the absent voter returns or is replaced. Dropping the absent voter instead would let silence take the roster below `min_voters`. The same wait
for a sleep was rejected: a sleeper goes after 5 s in any case, and a larger roster then needs more of them back.

A tester of the fix, a model, found three faults in its first version:

| Fault | Correction |
| --- | --- |
| Retained leavers could `delete`, which stopped the group for good. | `delete` refuses a leaver that votes in a quorum, and `leave` says why it waits. |
| In an older group, a dead voter's last events counted as heard in 8 of 25 runs. | Voters count from the block that orders a new own event. |
| In an older group, two retained sleepers who both left waited for each other. | A sleeper that is heard counts. |

## Tests

`roster_changes.rs` in huddle-ledger, which covers every mix of absences, leaves and joins for 3 to 7 voters, and `a_voter_postpones_its_leave_while_the_quorum_needs_it`.
