# Bug 3201: a founder paid commission on its top-up after a refunded payment

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** A founder with a top-up of 50.00 paid a member 30.00, which was refunded. After one sale of 10.00 at 10% it got 56.00 instead of 59.00.
- **Cause.** The fix of 2930 summed the founder's gross payments.
- **Fix.** Each counts less its refunds, which the statement [lists too](../founder-transfers.md#second-design-net-flows).
- **Test.** `top_up_that_a_refund_returns_to_the_founder_bears_no_commission`, and the random tests beside it.
- **Cost.** None.
