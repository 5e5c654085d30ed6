# Bug 2915: a third attempt was paid if the first one's answer preceded it

- **Found by** the tester of the fixes to retries, a model, on real processes.
- **Symptom.** One till charged the order twice, unreported.
- **Cause.** `withdraw_late_retry` read only the latest attempt, which was unanswered.
- **Fix.** It looks for a charge in each attempt of that order.
- **Test.** `third_attempt_is_withdrawn_if_the_answer_to_the_first_precedes_it`.
