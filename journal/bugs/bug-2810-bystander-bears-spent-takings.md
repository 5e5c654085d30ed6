# Bug 2810: a bystander bore a founder's spent takings

- **Found by** the tester of the settlement fixes, a model. No release had it.
- **Symptom.** The founder paid Ben 15.00 of paid takings, and the final batch withheld them from Ann.
- **Cause.** The first fix of 2644 charged members in the order of their ids, by what they had received from anybody.
- **Fix.** Each batch records those totals. A member bears only the growth that no other member's payment can explain.
- **Test.** `only_the_recipient_bears_takings_that_the_founder_spends_after_a_batch`.
- **Cost.** See 2644.
