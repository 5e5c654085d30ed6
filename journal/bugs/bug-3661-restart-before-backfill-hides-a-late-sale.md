# Bug 3661: a restart between a checkpoint and its backfill hid a late sale

- **Found by** the author of the fix of bug 3660, a model, by reading. It was a stated limit.
- **Cause.** The ranges whose sales the device had yet to judge were only in memory.
- **Fix.** They are stored in the checkpoint's commit. The next run warns of the late payments of its own price codes, and refunds none automatically.
- **Test.** `standby_that_restarts_between_a_checkpoint_and_its_backfill_marks_a_late_sale`.
