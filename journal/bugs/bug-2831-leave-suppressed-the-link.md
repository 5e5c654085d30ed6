# Bug 2831: a pending `leave` suppressed the link to a continuation

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** All who continued a stalled kitty had run `leave` first. After its revival, another member's partial sum was final. A withdrawal of a pending expense was lost in the same way (bug 2836).
- **Cause.** The `Leave` was signed during the stall, and a closed account can sign no link.
- **Fix.** Partial. In a roster of four or more, a voter signs its `Leave` only after a quorum has answered, so links pass it.
- **Test.** `link_and_withdrawal_pass_the_pending_leaves_of_all_who_continue`. Expected to fail: `link_passes_the_pending_leaves_in_a_kitty_of_three`.
- **Open** for smaller rosters and for members without a vote. Probing in `check_departure` repairs the former, but `voter_whose_leave_is_signed_is_not_voting_after_a_refused_rejoin` relies on a `Leave` that is signed without a quorum. Probing for non-voters made two scenarios time out.
