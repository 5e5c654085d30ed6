# Bug 559: a stopping node answered a stored submission with an error

- **Found by** the core tester, a model.
- **Symptom.** On SIGTERM a waiting PUT got `group_unavailable`, which is not retryable. The payment executed after the restart.
- **Cause.** The error of the wait became the answer to the submission.
- **Fix.** The wait ends as at its timeout, with the state `pending`.
- **Test.** `waiting_submission_is_answered_as_pending_when_the_node_stops`.
