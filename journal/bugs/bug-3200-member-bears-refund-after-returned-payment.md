# Bug 3200: a member bore a founder's refund after it had returned a payment

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** After a batch, the founder paid a member 8.00, got it back, and refunded a sale of 8.00. The member got 12.00 of its unspent 20.00.
- **Cause.** The fix of 2741 set any overpayment against the founder's gross payments.
- **Fix.** Members bear only [the advance](../founder-transfers.md#second-design-net-flows), along the net flows.
- **Test.** `member_does_not_bear_the_refund_of_a_paid_sale`, and the random tests beside it.
- **Cost.** A statement lists the members' transfers too. Without the whole list the estimate withholds nothing once a member has refunds of 32 payments, or an account is missing.
