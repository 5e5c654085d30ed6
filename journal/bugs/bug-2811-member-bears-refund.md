# Bug 2811: a member bore a founder's refund

- **Found by** the tester of the settlement fixes, a model. No release had it.
- **Symptom.** After a refund of 8.00, a helper who was owed 10.00 got 2.00.
- **Cause.** The same deduction took any overpayment for spent takings.
- **Fix.** As for 2810.
- **Test.** `takings_that_the_founder_can_spend_are_paid_once_the_stall_is_closed`.
- **Cost.** See 2644.
