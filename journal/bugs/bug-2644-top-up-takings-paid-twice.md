# Bug 2644: takings from a top-up were paid twice

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** A founder paid 30.00 of paid takings to staff. 110.00 was paid for 80.00.
- **Cause.** The ledger locks only the ticket value in the takings of a stall without a vendor identity.
- **Fix.** The founder's overpayment counts as paid to the members that must have received it since that batch, and the batch names them.
- **Test.** `only_the_recipient_bears_takings_that_the_founder_spends_after_a_batch`.
- **Cost.** The recipient must get that money from the founder. What the totals cannot attribute is still paid twice, and reported as overpaid.
