# Bug 1665: a revived kitty counted a share that its continuation had cancelled

- **Found by** the customer and kitty tester, a model, and reproduced in the device simulation. No release had it.
- **Symptom.** Ben declines his share of an old expense in the continuation, or Ann withdraws it there. The old group regains its quorum with both in range. A member of only the old group still counts the share, as final.
- **Cause.** The cancellation was an entry of the continuation alone.
- **Fix.** Once the old group can order again, each device submits there what its account has cancelled in a later group. It derives that from the two ledgers, so a crash loses nothing.
- **Not chosen.** Submitting it at once would leave a pending entry, and so **NOT FINAL**, for good in the usual case that the old group never returns.
- **Wrong guess.** The status was first trusted to show a quorum. It does so for seconds after the loss, which left such an entry, so a barrier now comes first.
- **Limit.** If the old group revives without the member who cancelled, its members have the same input as if there were no continuation. Their view is right for that group, and lacks the cancellation until that device is in range.
  It lacks it for good if they dissolve the group first. `debts` with both statements gives the sum.
- **Tests.** `revived_kitty_gets_the_decline_or_withdrawal_from_its_continuation`. `kitty_that_revives_without_a_member_of_its_continuation_shows_no_declined_share_as_final` is expected to fail.

Checked by the referee, a model: the argument holds only if no member of the continuation returns. Another member that returns holds the final cancellation, and
`repeat_cancellations` submits only its own: [bug 1812](bug-1812-revived-kitty-misses-a-decline-that-a-member-holds.md).
