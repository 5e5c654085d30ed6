# Bug 3643: a group that was joined in the background got the vote

- **Found by** the tester of the library, a model.
- **Symptom.** 12 s after `enter_background` and then `join_group`, the group counted on the voter.
- **Cause.** The node kept no mode. It only gave notice to the engines that ran at the call. A rejoin also reset that notice.
- **Fix.** The node records the mode, and applies it under the group's lock whenever an engine starts or rejoins. That covers founding, a failover invite
  and a store that opens late.
- **Cost.** A join in the background completes only in the foreground, as one just before `enter_background` already did.
- **Tests.** `join_in_the_background_gets_no_vote` and `rejoin_in_the_background_gets_no_vote` in `scenarios/background.rs` of the device simulation.
