# Bug 129: a replaced device never learned of a dissolution

- **Found by** the core tester, a model.
- **Symptom.** Back in range of four dissolved nodes, an old phone stayed `following` and current, without its last payment.
- **Cause.** An idle non-voter sent nothing, and a closed group without customers only answers.
- **Fix.** Every idle non-voter but a customer sends beacons while it hears no voter. That includes a member that waits for a seat in a
  full roster.
- **Cost.** Such a node sends one small frame about every 6 s while it is out of range.
- **Test.** `replaced_device_that_was_out_of_range_learns_of_the_dissolution`.
