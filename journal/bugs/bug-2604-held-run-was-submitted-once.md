# Bug 2604: a held run was submitted only once

- **Found by** the second core tester, a model, on real processes.
- **Symptom.** In 7 of 41 attempts, an expense was never ordered after its holder had slept.
- **Cause.** The event with the run was dropped with the holder's old voter id, and the pool remembered the run as submitted.
- **Fix.** A run that is in no live event is submitted again after 2 s.
- **Test.** `run_that_is_in_no_live_event_is_submitted_again`.
- **Cost.** None.
