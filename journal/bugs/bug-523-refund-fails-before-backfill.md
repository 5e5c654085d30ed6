# Bug 523: a refund fails because its sale is not fetched yet

Found by the core tester, a model. A staff device accepted the refund of a sale that it had missed, caught up, and failed it as `log_unavailable`.

**Cause.** A refund waited only for the device's own missed records, and a sale is the till's record.

**Fix.** The refund waits, and the proof client fetches that one record, whoever its parties are. It fails as `invalid_refund` only if the complete own history shows that the record is no payment that this account can refund.

**Test.** `staff_refunds_a_sale_that_it_has_not_fetched`.
