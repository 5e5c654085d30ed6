# Bug 705: a suspended voter's `stall open` founded a second stall

- **Found by** the operator tester, a model.
- **Symptom.** One of five voters ran `stall open` after `sleep` or a restart, and got a new stall with another code.
- **Cause.** `find_parallel_stall` took every device outside the roster for staff without a vote.
- **Fix.** That holds only beside a sole voter. Otherwise the command returns the running stall, or fails if the device is asleep or has no quorum.
- **Test.** `suspended_voter_opens_no_second_counter`.
