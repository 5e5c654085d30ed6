# Bug 1770: a refresh of over 3 s never ended

- **Found by** reading the code for bug 1710.
- **Symptom.** With 200 withdrawn purchases at one stall, every `wake` timed out although the stall answered: 24 of 24 over 8 seeds at 20% loss.
- **Cause.** A refresh asks about eight such purchases per round trip. Clients stopped waiting 3 s after its start, and their next call queued every question again.
- **Fix.** The 3 s count from the last answer. A purchase that waits for a refresh keeps its own deadline. Those refreshes now end after 7 to 10 s, so `wake` needs a `--timeout` above that.
- **Test.** `refresh_that_takes_many_round_trips_ends_while_the_stall_answers`.
