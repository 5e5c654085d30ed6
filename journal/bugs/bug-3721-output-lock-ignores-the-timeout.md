# Bug 3721: the wait for the output lock ignored `--timeout`

- **Found by** a tester, a model, by reading the code.
- **Symptom.** While another process held `.huddle-output.lock`, `statement` and `receipt` waited without end, and printed nothing.
- **Cause.** They called a blocking `flock`.
- **Fix.** They poll the lock for up to `--timeout`, and then fail with an error that names it. No other command that takes this lock has that option.
- **Test.** `wait_for_the_output_lock_ends_at_the_timeout`.
- **Cost.** Up to 20 ms after the lock is released.
