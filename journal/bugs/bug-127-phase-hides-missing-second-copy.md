# Bug 127: one restore lost the log while the other member showed `voting` or `dissolved`

- **Found by** the core tester, a model.
- **Symptom.** Ben joined Ann and showed `voting`, Ann restored a backup, and 12,000 entries were on no node. Two restores in a dissolved group did the same.
- **Cause.** The phase waited only for a restored store's backfill, and `dissolved` took precedence over that.
- **Fix.** The two oldest accounts among up to nine voters wait like a restored store. If no voter shows `catching_up`, there are thus two copies.
  A restored member of a dissolved group waits until two queries have gone unanswered, because its quorum may never meet again.
- **Rejected.** A wait for every newcomer, which at peak load would not end. Applying the rule to a member that slept: those that stayed awake hold its gap.
- **Cost.** The second member of a group with more than 32 records shows `voting` at least 4 s later.
- **Tests.** `second_voter_shows_voting_only_with_a_copy_of_the_log`, `log_of_a_dissolved_group_survives_consecutive_restores` and
  `restored_member_of_a_dissolved_group_stops_waiting_for_members_that_are_gone`.
