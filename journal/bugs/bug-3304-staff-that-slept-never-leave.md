# Bug 3304: a stall never ended if all its staff slept and then left

- **Found by** the tester of client records, a model, on real processes. The fix of bug 2603 caused it; 0.5.0 ends such a stall.
- **Symptom.** Four staff devices stay in `leaving`, and the last one adds a `Barrier` every 10 s.
- **Cause.** The last open voter waits until it is the sole voter. The ledger passes the vote to no voter that has given notice of sleep, and a leaving node signed no `Resume`.
- **Fix.** Once its roll call shows no other open voter, that node resumes.
- **Test.** `stall_ends_if_its_staff_sleep_and_then_leave`, which failed before the fix.
- **Cost.** One more change of the roster in that case.
