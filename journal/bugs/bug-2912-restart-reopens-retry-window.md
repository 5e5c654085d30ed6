# Bug 2912: a restart opened the retry window again

- **Found by** the tester of the fixes to retries, a model, on real processes.
- **Symptom.** A day after a purchase was left, the node restarted and learned that it was paid. The next of that amount was withdrawn.
- **Cause.** The time of submission was derived from the deadline, which a restart sets to now once it has passed.
- **Fix.** A record holds its monotonic time of submission, and has none after a restart.
- **Test.** `restart_opens_no_new_retry_window`.
- **Cost.** A restart trusts the wall clock, so one that is ten minutes ahead then unlinks a retry.
