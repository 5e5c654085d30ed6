# Bug 276: a customer who refunded a payment lost its own top-up

- **Found by** a tester of the fix of bug 270, a model. The bug was in no release.
- **Symptom.** A cheat paid an accomplice 30.00 that was drawn twice. Ben, who had refunded an unrelated 30.00 and held a top-up of 30.00, got 0 from
  `settle`, and the accomplice got 30.00.
- **Cause.** The fix of bug 270 subtracted refunds from an account's proven credit, but not from what the account received. The difference counted as an
  unproven payment, which bears a dispute by account id.
- **Fix.** The refunds of proven payments are subtracted from both.
- **Rejected.** Counting the refunded payment as proven credit: it would exempt an equal payment from a cheat that the statement omits.
- **Test.** `top_up_of_a_customer_that_refunded_a_payment_bears_no_dispute`.
