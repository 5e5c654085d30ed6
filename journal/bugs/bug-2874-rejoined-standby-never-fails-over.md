# Bug 2874: a standby that left and joined again after a failover never failed over

- **Found by** the second stall tester, a model.
- **Symptom.** Purchases stayed pending when the till was lost. No release had this fault.
- **Cause.** Since the fix of bug 2129, `leave` also leaves the failover stall, and a device that has left one opens no other.
- **Fix.** Joining the stall again as staff records that those failover stalls no longer count, unless they are known to be closed.
- **Cost.** The device is then like new staff, and does not learn of their close.
- **Test.** `standby_that_leaves_after_a_failover_and_joins_again_fails_over`.
