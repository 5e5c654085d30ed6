# Bug 3521: an advance was reduced by the present commission

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** After the commission had risen from 0 to 10%, the batches paid 22.00 of 20.00.
- **Cause.** The recipient bore the advance less the present rate, although the founder had been paid at the earlier one.
- **Fix.** It uses the rate of the batch that paid.
- **Test.** `member_bears_what_the_founder_was_paid_although_the_commission_has_risen`.
- **Cost.** None.
