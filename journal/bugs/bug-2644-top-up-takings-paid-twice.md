# Bug 2644: takings from a top-up were paid twice

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** A founder paid 30.00 of paid takings to staff. 110.00 was paid for 80.00.
- **Cause.** The ledger locks only the ticket value in the takings of a stall without a vendor identity.
- **Fix.** The founder's overpayment counts as paid to the members that received it, and the batch names them.
- **Test.** `paid_takings_that_the_founder_spends_are_not_paid_to_their_recipient`.
- **Cost.** The recipient must get that money from the founder.
