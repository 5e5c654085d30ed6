# Bug 2644: takings from a top-up were paid twice

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** A founder paid 30.00 of paid takings to staff. 110.00 was paid for 80.00.
- **Cause.** The ledger locks only the ticket value in the takings of a stall without a vendor identity.
- **Fix.** While such a stall is open, a batch pays only its ticket value.
- **Test.** `takings_that_the_founder_can_spend_are_paid_once_the_stall_is_closed`.
- **Cost.** Its takings from top-ups wait for the close.
