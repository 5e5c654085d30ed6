# Bug 444: `delete` removed a leaver that the quorum needed

- **Found by** the core tester, a model.
- **Symptom.** With one of four voters absent, a retained leaver restarted or went out of range, and deleted the group. The other two
  could not pay.
- **Cause.** `delete` refused only while the leaver heard a quorum, and so took its own loss of contact for the end of the group.
- **Fix.** It also refuses a leaver that is still in the roster although the group has ordered a block since the request to leave.
- **Cost.** If that group never returns, the leaver can delete it only 24 hours after its last block. Without that bound it never could.
- **Limit.** A voter that asks to leave while it hears no quorum can still delete at once. It cannot tell its own absence from a
  group that is gone.
- **Tests.** `retained_leaver_is_needed_out_of_range_and_after_a_restart_until_the_group_is_abandoned`,
  `leaver_of_a_group_that_has_no_quorum_is_not_needed` and `a_leaver_that_the_quorum_needs_keeps_its_store`.
