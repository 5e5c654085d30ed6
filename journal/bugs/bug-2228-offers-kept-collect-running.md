# Bug 2228: `collect` never ended while a device offered and did not answer

- **Found by** the tester of guards, a model, on real processes.
- **Symptom.** With a wrong secret, `--idle-timeout 3` was still running after 90 s.
- **Cause.** Each unauthenticated offer made its session active again.
- **Fix.** Only the first offer and sealed answers count, and those without a part of the response only for 5 minutes. The command compares the secret with the grant first.
- **Limit.** Devices do not authenticate, so a station that keeps answering as new ones prolongs the run.
- **Test.** `device_that_only_offers_or_never_completes_a_call_stops_counting_as_active` and `collector_whose_secret_does_not_fit_its_grant_is_refused`.
