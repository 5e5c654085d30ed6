# Bug 2810: a bystander bore a founder's spent takings

- **Found by** the tester of the settlement fixes, a model. No release had it.
- **Symptom.** The founder paid Ben 15.00 of paid takings, and the final batch withheld them from Ann.
- **Cause.** The first fix of 2644 charged members in the order of their ids, by what they had received from anybody.
- **Fix.** That deduction is deleted, and spendable takings are deferred.
- **Test.** `takings_that_the_founder_can_spend_are_paid_once_the_stall_is_closed`.
- **Cost.** See 2644.
