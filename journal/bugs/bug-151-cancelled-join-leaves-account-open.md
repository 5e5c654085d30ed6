# Bug 151: on a device with only the key, `leave` reported `left` for an open account

- **Found by** the core tester, a model, as a lead. On five processes, a member without its store and state directory ran `join` and `leave` out of range.
  The command succeeded and the phase stayed `left` back in range, with no `left` entry in the log.
- **Cause.** Until it has heard the group, that device's state equals a newcomer's, whose `leave` must cancel the join at once.
- **Attempt.** A cancelled join kept its radio on, fetched the ledger, and left if that showed an open account. The test below then passed. But a member who
  cancelled the join on a second device, and went on with the first, had the account closed two minutes later, when the second came into range. That is worse, so it was undone.
- **Fix.** The node no longer claims to know the account's state. The phase is `join_withdrawn`, and `leave` says how to close an account that another
  device opened. No call can close an account out of range, and waiting for the group would keep a newcomer from cancelling a join to a group that is gone.
- **Cost.** A program that cancels a join and waits for `left` must also accept the new phase.
- **Test.** `leave_on_a_device_with_only_the_key_does_not_report_the_open_account_as_left`.

## Verdict

**The remainder is a limit,** according to the design referee, a model. Only an ordered entry closes an account. A deferred `Leave` would be safe if it applied only to an account with no entry since the call,
but a device that has never heard the group has neither a nonce nor a clock reading to state that.
