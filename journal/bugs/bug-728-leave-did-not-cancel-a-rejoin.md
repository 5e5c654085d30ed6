# Bug 728: `leave` did not cancel a former member's unanswered join

- **Found by** the core tester, a model.
- **Symptom.** Out of range, a former member ran `join` and `leave`. That exited with 4, and the log later got a `Join` and a `Leave`.
- **Cause.** Only a store without a ledger could cancel its join.
- **Fix.** `leave` also drops the join of a closed account if nothing is signed or submitted. A signed `Join` may have left the device,
  and an unattested store may be wrong about the account, so both still join and leave.
- **Failed attempt.** Showing `left` at once cut short the last 2 s of an earlier leave's service, and failed
  `second_leave_prevails_over_a_join_during_the_first`. The cancellation now takes those 2 s.
- **Tests.** `leave_cancels_the_unanswered_join_of_a_former_member` and `leave_keeps_the_unanswered_join_that_a_payment_needs`.
