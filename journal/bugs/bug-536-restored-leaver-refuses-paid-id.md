# Bug 536: a store restored from the phase `left` refused a paid id as `not_member`

- **Found by** the clients tester, a model. The refusal was not retryable, and the payment was applied.
- **Cause.** A closed account counted as current, although the lost store may have reopened it.
- **Fix.** A restored store refuses as `not_caught_up` until it has reached the log length that the group states.
- **Cost.** If the group is gone, the refusal stays retryable.
- **Test.** `store_that_was_restored_from_a_leave_refuses_no_id_until_it_has_heard_the_group`.
