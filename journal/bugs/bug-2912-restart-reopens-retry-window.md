# Bug 2912: a restart opens the retry window again

- **Found by** the tester of the fixes to retries, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** A day after a purchase was left, the node restarts and learns that it is paid. The next of that amount is withdrawn. 0.5.0 sells.
- **Cause,** by reading. `start_timeouts` sets an expired deadline to now, from which `get_submission_time` derives.
- **Proposed fix.** Use the monotonic clock only for purchases of this run.
