# Bug 2311: one large expense made `continue` fail for all later ones

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** After an expense with 14 guests, a taxi fare was never entered again.
- **Cause.** The loop returned at the first error.
- **Fix.** It tries every entry, and then names those that failed.
- **Test.** `continue_tries_every_entry_and_fails_if_one_is_not_entered`.
- **Cost.** The large expense still fits no copy.
