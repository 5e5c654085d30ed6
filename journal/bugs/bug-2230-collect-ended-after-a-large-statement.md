# Bug 2230: `collect` ended after one large statement

- **Found by** the tester of limits, a model, on real processes.
- **Symptom.** After a statement of 450,000 sales, it reported the next device as unfinished.
- **Cause.** The time for verifying counted toward the idle timeout.
- **Fix.** The collector's clock stops while it verifies and saves.
- **Test.** `time_spent_on_one_statement_does_not_count_as_idle`.
