# Bug 2214: a single ticket stopped the final payout

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** A used ticket from `issuer ticket 50` was `UNLISTED`, and only its customer had the text.
- **Cause.** As in 2213. No decision could name a ticket by its key.
- **Fix.** Its rest is reserved, and the others are paid. `--sold-ticket` pays it, and `issuer block` explains it.
- **Test.** `unlisted_ticket_is_reserved_until_a_decision_explains_it`.
- **Cost.** None.
