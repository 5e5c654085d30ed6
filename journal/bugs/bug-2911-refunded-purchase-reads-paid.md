# Bug 2911: a refunded purchase counted as `already_paid`

- **Found by** the tester of the fixes to retries, a model, on real processes.
- **Symptom.** A purchase was left, shown as paid, and wholly refunded. The next of that amount was withdrawn.
- **Cause.** `withdraw_late_retry` read the stored refunds before any refresh. `withdraw_second_attempts` ignored a refund in the first answer.
- **Fix.** A purchase that would be withdrawn as a late retry first asks the vendor's stalls for refunds. A left purchase that is wholly refunded withdraws nothing.
- **Test.** `purchase_is_no_retry_of_a_left_one_that_is_wholly_refunded`.
- **Cost.** `already_paid` takes a round trip, or 3 s if the stall is silent. It then follows the stored result.
