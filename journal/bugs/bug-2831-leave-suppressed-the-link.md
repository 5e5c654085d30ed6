# Bug 2831: a pending `leave` suppressed the link to a continuation

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** All who continued a stalled kitty had run `leave` first. After its revival, another member's partial sum was final. A withdrawal of a pending expense was lost in the same way (bug 2836).
- **Cause.** The `Leave` was signed during the stall, and a closed account can sign no link.
- **Fix.** Every member of a kitty signs its `Leave` only after a quorum has ordered its [probe](../quorum-probes.md), so links pass it. At first only the voters of a roster of four or more did.
- **Failed attempt.** Probing made members without a vote wait for good, because only the probe of a `Resume` was told that its `Barrier` was ordered.
- **Tests.** `link_and_withdrawal_pass_the_pending_leaves_of_all_who_continue`, `link_passes_the_pending_leaves_in_a_kitty_of_three` and `link_passes_the_pending_leaves_of_members_without_a_vote`.
  `voter_whose_leave_is_signed_is_not_voting_after_a_refused_rejoin` now waits for the signed `Leave` before it cuts the link.
- **Cost.** Such a leave takes one more ordering, and waits on its device while there is no quorum.
- **Second symptom.** If the quorum went between the probe and the ordering of the `Leave`, that member could sign no link either.
- **Second fix.** It signs the link anyway. The ledger rejects it, and each member that has held or ordered it signs it in its own name: `link_that_follows_a_signed_leave_reaches_the_earlier_group`.
- **Cost.** Up to one link per member. The sum then names one of those members as the source, and only the log shows the leaver.
