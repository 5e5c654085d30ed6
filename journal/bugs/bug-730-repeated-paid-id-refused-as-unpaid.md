# Bug 730: a repeated paid id was refused as unpaid after a wipe

- **Found by** the tester of the second fixes, a model, in its record of requests under faults.
- **Symptom.** After a wipe or `delete`, a client repeated its paid purchase ids concurrently. Some got `already_paid` with "this one was not paid", in 4 of 4 runs.
  Nothing was charged twice, and sequential repetitions were correct. One run of 0.4.0 passed, which is inconclusive for a race.
- **Cause.** The newest id got its result from the log's tail, and the check for a second attempt then refused the older ids, whose entries were not fetched yet.
- **Fix.** That check no longer gives an error. The request is stored, and the refusal takes effect only after the history is complete and lacks its tag.
- **Test.** `paid_ids_that_are_repeated_concurrently_after_a_wipe_all_read_applied`. Two earlier versions of it passed without the fix: the ids must arrive
  between the tail and the history, here 45 ms after the wipe, and the newest first.
