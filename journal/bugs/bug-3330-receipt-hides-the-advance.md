# Bug 3330: a sale that a batch had paid from its receipt hid spent takings

- **Found by** the operator's tools tester, a model, on real processes. No release had it.
- **Symptom.** The batches paid 90.00 of 70.00.
- **Cause.** Every sale beyond the batch's statement counted as new income that covers the founder's payments.
- **Fix.** A sale among the batch's receipts is no new income. The advance is also at least [the fall of the takings](../founder-transfers.md#conservation-per-stall) that refunds and refused draws do not explain.
- **Test.** `stalls_with_the_same_members_are_paid_no_more_than_they_took_in_and_refunded`.
- **Cost.** None measured.
