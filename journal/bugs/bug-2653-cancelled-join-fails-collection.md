# Bug 2653: a cancelled staff join failed every collection

- **Found by** the operator's tester, a model.
- **Symptom.** Each `collect` in the device's range exited with 3.
- **Cause.** The device offered a stall of which it had no ledger.
- **Fix.** It offers none whose join has fetched nothing.
- **Test.** `cancelled_staff_join_does_not_fail_a_collection`.
