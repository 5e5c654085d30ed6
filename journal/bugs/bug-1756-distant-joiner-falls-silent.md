# Bug 1756: a customer two hops away fell silent while it joined

- **Found by** a simulated formation, in 2 of 24 seeds of commit `206cd8ce`.
- **Symptom.** The stall has ordered its join, and it shows `joining` for good.
- **Cause.** It had heard no voter for 10 s before its first probe was due, and so dropped all its requests.
- **Fix.** A joining customer stays active until its sync has asked every rank in vain.
- **Test.** The formation in `customers_with_a_ledger_pay_within_seconds_over_two_hops_after_wiped_stores` failed without the fix on one build.
