# Bug 2136: a refund that a copy had fetched was never credited

- **Found by** the storage tester, a model.
- **Symptom.** The device showed 4.00 as refunded, and 35.00 left instead of 39.00.
- **Cause.** A merge took the purchase from one copy, and the ticket's usage from the other.
- **Fix.** After a merge that changes a purchase, each ticket's returns are raised to what the purchases prove.
- **Test.** `refund_that_a_copy_has_fetched_is_credited_after_the_merge`.
