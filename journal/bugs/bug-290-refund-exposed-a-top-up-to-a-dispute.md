# Bug 290: a signed or unlisted refund exposed a top-up to another's dispute

- **Found by** the operator tester, a model.
- **Symptom.** A cheat paid an accomplice 30.00 that was drawn twice. Staff who had refunded a sale, or a customer with 33 refunds, lost a top-up of 30.00 instead.
- **Cause.** The takings credit a refund to the host that signs it, and an account lists only its latest 32 refunds. Both credits counted as payments of unknown origin.
- **Fix.** As much of a staff account's credit as its debits explain is exempt. A payment whose refunds are no longer listed explains an equal credit, as a sale does.
- **Cost.** A payment that the statement omits is exempt up to those amounts too. The takings then bear it, as they would a purchase with the copied ticket.
- **Limit.** A customer who was appointed as a host does not count as staff here.
- **Tests.** `top_up_of_staff_that_refunded_a_sale_bears_no_dispute`, `refund_that_an_account_no_longer_lists_bears_no_dispute`.
