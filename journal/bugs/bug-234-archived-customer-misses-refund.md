# Bug 234: a refund did not reach the ticket of an archived customer

- **Found by** the interfaces tester, a model.
- **Symptom.** The history showed 50.00 returned, and the ticket 0.00 until a restart.
- **Cause.** Every archived state counted as the same revision, and a catch-up skipped the time in which the account was active.
- **Fix.** The revision is the archived account's record count.
- **Wrong guess.** An absence of a minute did not show it, because gossip repaired that gap.
- **Test.** `refund_returns_to_a_customer_that_was_archived_before_and_after_it`.
