# Bug 151 (open): on a device with only the key, `leave` cancels the join and the account stays open

- **Found by** the core tester, a model, as a lead. On five processes, a member without its store and state directory ran `join` and `leave` out of range.
  The command succeeded and the phase stayed `left` back in range, with no `left` entry in the log.
- **Cause.** Until it has heard the group, that device's state equals a newcomer's, whose `leave` must cancel the join at once.
- **Attempt.** A cancelled join kept its radio on, fetched the ledger, and left if that showed an open account. The test below then passed. But a member who
  cancelled the join on a second device, and went on with the first, had the account closed two minutes later, when the second came into range. That is worse, so it was undone.
- **Why it stays.** Both users make the same calls on the same files. Waiting for the group would keep every newcomer from cancelling a join to a group that is gone.
  The command prints "Cancelled the join", and not "Left".
- **Workaround.** Join again in range, and then leave. No money is lost.
- **Test.** `leave_on_a_device_with_only_the_key_closes_the_account`, which is expected to fail.
