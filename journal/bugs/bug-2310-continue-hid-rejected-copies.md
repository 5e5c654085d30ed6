# Bug 2310: `continue` reported success although copies were rejected

- **Found by** the limits tester and the kitty tester, both models.
- **Symptom.** Of 300 pending payments, 256 were entered again, and the command exited with 0.
- **Cause.** It never read the results.
- **Fix.** It waits for them, and fails with `entries_not_entered`. A repetition tries a rejected copy again.
- **Test.** `continue_tries_every_entry_and_fails_if_one_is_not_entered`.
- **Cost.** The limit of 256 is a ledger rule, and stays.
