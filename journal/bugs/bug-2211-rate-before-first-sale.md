# Bug 2211: a vendor's rate was forgotten before its first sale

- **Found by** the reports tester, a model, in release 0.5.0.
- **Symptom.** The commission was 2.00 instead of 20.00 once the column was omitted.
- **Cause.** Rates were read for the settlement's payouts, not for the operator's rows.
- **Fix.** Each listed vendor's and stall's rate is recorded.
- **Test.** `rate_of_a_vendor_without_sales_is_recorded`.
- **Cost.** None.
