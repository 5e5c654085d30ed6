# Bug 530: `stall sales` listed the refund of a payment that was no sale

- **Found by** the clients tester, a model. The sales less the refunds were 3.00, and the takings 10.00.
- **Cause.** Every refund by a host got an order number, also that of a payment to the host's own account.
- **Fix.** The refund has one only if the refunded payment is a sale. A node that lacks that record reads the next one, in which the
  takings fund the refund. The fix of bug 254 removes the tester's way to such a payment, and a direct transfer remains.
- **Test.** `sales_omit_the_refund_of_a_payment_to_a_staff_account`.
