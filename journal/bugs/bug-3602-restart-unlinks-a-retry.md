# Bug 3602: a restart unlinked a retry after the clock was set back

- **Found by** the tester of the core, a model, on real processes. The fix of 3303 caused it, and no release had it.
- **Symptom.** A customer leaves a paid, unanswered purchase, sets its clock back by an hour, retries out of range and restarts. Both are paid, and neither has `duplicate_of`.
- **Cause.** A retry from an earlier run has no monotonic time, and the absolute difference of the two wall-clock times exceeded the window.
- **Fix.** Such a retry counts as recent if its time precedes that of the first purchase.
- **Limit.** If the clock is set forward by over ten minutes after the first purchase, a restart before the retry is signed still unlinks them, as a restart before the retry does. That is [bug 3668](bug-3668-forward-clock-step-and-restart-unlink-a-retry.md).
- **Test.** `retry_that_waits_across_a_restart_is_reported_after_the_clock_was_set_back`.
