# Bug 226: a refund of the rest is partial

Found by the leads tester, a model. With a refund of 8.00 pending that was later rejected, a refund with no amount returned 2.00 of 10.00.

**Cause.** The amount was computed as if every pending refund would be applied.

**Fix.** A refund with no amount waits for the results of earlier refunds of the same payment.

**Test.** `refund_of_the_rest_includes_an_earlier_refund_that_is_rejected`.
