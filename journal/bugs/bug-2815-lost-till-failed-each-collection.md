# Bug 2815: after a lost till, each `collect --blocks` exited with 3

- **Found by** the tester of the fixes to settlement, a model, on real processes.
- **Symptom.** The three-day festival script stopped on its third day.
- **Cause.** The first fix of bug 2225 made each unheard open stall a failure, also one that is gone for good.
- **Fix.** The exit status concerns only the stalls that the run heard, as in 0.5.0. The others are named, and their `missing_blocks` is null. Reading `--lost-stall` decisions was rejected: that script records none until the final settlement.
- **Test.** `stall_that_has_not_answered_this_block_list_is_reported`.
