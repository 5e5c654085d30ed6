# Bug 3362: a leaver's closing statement lacked the end of the log

- **Found by** the client tester, a model, on real processes.
- **Symptom.** The statements of a continued kitty summed to NOT FINAL, and the same node's `debts` was final.
- **Cause.** The leaver learned of the dissolution from a checkpoint, and exported the statement before it had fetched the records.
- **Fix.** A closing statement that needs those records fails with the retryable `log_unavailable` until they arrive, or until two queries have had no answer. The command retries it.
- **Test.** `closing_statement_of_a_leaver_waits_for_the_end_of_the_log_while_a_member_serves_it`.
