# Bug 539: a till that a full disk had halted exported no statement or receipt

- **Found by** the operator tester, a model.
- **Symptom.** Both commands failed with `storage_failed`, although their output was on another disk.
- **Cause.** An exported event is a sent one, so an export first syncs the last own event. The failed commit held one.
- **Fix.** If that sync fails, the export replays the journal up to that event, and uses the resulting ledger.
- **Test.** `till_that_a_full_disk_halted_exports_exactly_its_confirmed_sales`.
- **Cost.** One replay per export during the fault. It still fails if the failed commit also holds a certified checkpoint above the last reported block,
  because that has replaced the earlier one in memory.
