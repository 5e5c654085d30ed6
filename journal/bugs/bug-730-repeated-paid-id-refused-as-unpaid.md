# Bug 730: a repeated paid id is refused as unpaid after a wipe (open)

- **Found by** the tester of the second fixes, a model, in its record of requests under faults.
- **Symptom.** After a wipe or `delete`, a client repeated its paid purchase ids concurrently. Some got `already_paid` with "this one was not paid", in 4 of 4 runs.
  Nothing was charged twice, and sequential repetitions were correct. One run of 0.4.0 passed, which is inconclusive for a race.
- **Cause,** from reading the code. A submission calls `check_second_attempt` before the node knows whether a lost store has executed its id.
- **Fix.** None was tried, and there is no test.
