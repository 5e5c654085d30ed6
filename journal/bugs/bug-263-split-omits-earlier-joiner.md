# Bug 263: with poor reception a split omitted an earlier joiner

- **Found by** the clients tester, a model. With equal clocks and frames 5 s late, 420.00 among six gave shares of 84.00. It was in no release.
- **Cause.** The first fix of bug 246 took the age of the newest events for an error of the node's clock.
- **Fix.** No clock decides the participants. After its barrier, a split among all reads the log from its length at the request's arrival. Any
  join or leave there fails it as `ambiguous_participants`, with those accounts in `failure_message`. A join that was in a live event
  at the arrival was signed earlier, and counts, so a split directly after a join works in range. On a returning node `huddle split`
  first fetches the latest joins, for about 10 s at most, as a command that names a member does.
- **Cost.** A split whose node missed a join or leave must be submitted again, however old that change is. A split waits for the
  backfill of the entries that its node missed, and fails if the node is a customer's or the backfill stalls.
- **Test.** `split_among_all_fails_after_unseen_joins_whatever_its_clock_reads`,
  `split_among_all_includes_a_join_that_its_node_has_received_but_not_ordered`, `split_among_all_is_applied_after_a_log_gap_without_membership_changes`.
