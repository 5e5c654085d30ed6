# Bug 151 (open): on a device with only the key, `leave` cancels the join and the account stays open

- **Found by** the core tester, a model, as a lead. On five processes, a member without its store and state directory ran `join` and `leave` out of range.
  The command succeeded and the phase stayed `left` back in range, with no `left` entry in the log.
- **Cause.** Until it has heard the group, that device's state equals a newcomer's, whose `leave` must cancel the join at once.
- **No fix was attempted.** Waiting for the group would keep every newcomer from cancelling a join to a group that is gone.
- **Workaround.** Join again in range, and then leave. No money is lost.
- **Test.** `leave_on_a_device_with_only_the_key_closes_the_account`, which is expected to fail.
