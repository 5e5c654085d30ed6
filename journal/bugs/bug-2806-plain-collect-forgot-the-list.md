# Bug 2806: a plain `collect` forgot which list a stall had answered

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** A later run with that list reported the stall again.
- **Cause.** The fix of bug 2225 recorded the empty list.
- **Fix.** A run without a list keeps the record.
- **Test.** `stall_that_has_not_answered_this_block_list_is_reported`.
