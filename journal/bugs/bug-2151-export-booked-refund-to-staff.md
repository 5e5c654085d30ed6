# Bug 2151: the export booked a staff refund to the wrong account

- **Found by** the interfaces tester, a model, on real processes.
- **Symptom.** The till's `own_change` summed to 10.00 with a balance of 6.00, and the refunding device's to -4.00 with 0.00.
- **Cause.** A refund to a customer without an account debits the takings and has no `refund_funded` entry. The export debited its submitter.
- **Fix.** Such a refund counts for the device whose account holds the takings.
- **Test.** `each_staff_devices_export_sums_to_its_balance_after_refunds_by_any_of_them`.
