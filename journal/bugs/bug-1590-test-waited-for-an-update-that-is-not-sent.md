# Bug 1590: a test waited for an update that the node does not send

- **Found by** CI.
- **Symptom.** `two_days_with_a_lost_phone_a_cloned_ticket_and_a_dead_till_reconcile` timed out in 38 of 73 runs on a loaded machine.
- **Cause.** It waited on the update stream for a longer `log_head`. The stream has a status only after a change of phase, roster, quorum or
  `store_notice`, as documented. So the test passed only if the second device already had the sale. The first guess, that the device never got it, was wrong.
- **Fix.** The tests' `wait_for_status` polls. The predicates and the timeout are unchanged.
- **Test.** The same one, which then passed 60 of 60 runs.
