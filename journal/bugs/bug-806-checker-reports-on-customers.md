# Bug 806: the checker reported a leave without an entry, and an unexposed customer

- **Found by** runs of twelve stalls on one contended channel.
- **P3: the product was wrong.** The customer's join never reached the stall. It asked to leave, its three unsigned purchases lapsed, and it showed `left`, although the log held nothing
  of it. That is bug 151. The phase is now `join_withdrawn`, and the checker requires that the log has no join of such a member.
- **P5: the checker was wrong.** A customer has no vote and signs no event, so its `double_spend` attack never forks. The checker now counts a forker from when it has both an attack and a vote.
- **A related lead.** The checker took a transfer that was rejected as `account_archived` for its id's result. The node signs such a request again, so the checker now skips that entry.
- **Tests.** `a_customer_that_leaves_before_the_stall_has_answered_reports_no_ordered_leave`, `a_dishonest_customer_signs_no_event_and_so_needs_no_fork_proof`, and three in `tests/bench/checker.rs`.
