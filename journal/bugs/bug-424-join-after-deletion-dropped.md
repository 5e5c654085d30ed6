# Bug 424: `buy` after `leave` and `delete` was sometimes refused

- **Found by** the storage tester, a model.
- **Symptom.** `not_member` in 4 of 1,221 visits.
- **Cause.** The new store caught up to a ledger that preceded its account's `Leave`. It found the account open, and dropped its join.
- **Fix.** The join is kept until the order has shown that the ledger is fresh, or the user leaves.
- **Wrong guess.** 400 simulated visits to a sole till at 20% loss did not show it. A staff device that missed the `Leave` and answers the
  sync does.
- **Tests.** `join_after_a_deletion_outlasts_a_ledger_that_precedes_the_leave` fails without the fix, and
  `purchase_after_a_leave_and_a_deletion_reopens_the_account` is the seeded one.
