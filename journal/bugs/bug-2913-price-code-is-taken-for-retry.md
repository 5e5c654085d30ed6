# Bug 2913: a new price code was taken for a retry

- **Found by** the tester of the fixes to retries, a model, on real processes.
- **Symptom.** A left purchase of 6.00 was shown as paid. After another purchase, a price code of 6.00 was withdrawn.
- **Cause.** `withdraw_late_retry` ignored later purchases.
- **Fix.** An order [ends](../interrupted-orders.md#when-a-paid-order-ends) with another paid order at the vendor that was submitted after its result was stored.
- **Test.** `order_ends_with_a_purchase_that_follows_its_result`.
- **Cost.** The very next purchase of that amount is still refused once, also under a new price code, because a retry has one too.
