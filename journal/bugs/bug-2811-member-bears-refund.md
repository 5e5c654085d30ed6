# Bug 2811: a member bore a founder's refund

- **Found by** the tester of the settlement fixes, a model. No release had it.
- **Symptom.** After a refund of 8.00, a helper who was owed 10.00 got 2.00.
- **Cause.** The same deduction took any overpayment for spent takings.
- **Fix.** As for 2810.
- **Test.** `only_the_recipient_bears_takings_that_the_founder_spends_after_a_batch`.
- **Cost.** See 2644.
