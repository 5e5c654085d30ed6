# Bug 3625: a stall that was dropped from `--stalls` paid its spent takings again

- **Found by** the operator's tools tester, a model, on real processes.
- **Symptom.** A batch paid a stall, whose founder then paid a member. `payout --final --lost-stall` without `--stalls` paid that member too.
- **Cause.** Only the stalls in the present list had an advance.
- **Fix.** So has each stall that an earlier batch listed. Refusing the command would have left no way to drop a stall.
- **Test.** `spent_takings_are_paid_once_although_their_stall_is_no_longer_listed`.
- **Cost.** None.
