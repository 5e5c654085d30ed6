# Bug 705: a suspended voter's `stall open` founded a second stall

- **Found by** the operator tester, a model.
- **Symptom.** One of five voters ran `stall open` after `sleep` or a restart, and got a new stall with another code.
- **Cause.** `find_parallel_stall` took every device outside the roster for staff without a vote.
- **Fix.** That holds only beside a sole voter. Otherwise the command returns the running stall, or fails if the device is asleep or has no quorum.
- **Test.** `suspended_voter_opens_no_second_counter`.

## Regression: former staff that buy as customers

- **Found by** the tester of the stall fixes, a model. It was in no release.
- **Symptom.** One of five voters left, bought at the stall, and ran `stall open`. It reported the old stall as open.
- **Cause.** The purchase made the group run again on that device, and the fix took any device outside a roster of several voters for a suspended voter.
- **Fix.** `has_ended_permanently` also holds for a stall in which the device is a customer. The new stall names it, as it does after a leave without a purchase.
- **Test.** `former_voter_that_is_a_customer_opens_a_new_stall`.
