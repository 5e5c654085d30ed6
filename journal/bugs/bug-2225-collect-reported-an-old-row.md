# Bug 2225: `collect` reported no missing block for a stall that did not answer

- **Found by** the tester of suspected faults, a model, on real processes.
- **Symptom.** Exit status 0 and `missing_blocks: 0`, while the blocked ticket paid there.
- **Cause.** A row of `collected.csv` did not say which list it answered.
- **Fix.** The column `block_list` records that. For an unheard stall with another list, `missing_blocks` is null, and an open one is named under `NOT DELIVERED` and in `stalls_without_list`. Counting only this run was rejected, because a walk takes several runs.
- **Test.** `stall_that_has_not_answered_this_block_list_is_reported`.
