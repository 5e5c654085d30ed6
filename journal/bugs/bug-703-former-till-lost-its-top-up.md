# Bug 703: a former till lost its top-up to the vendor

- **Found by** the operator tester, a model.
- **Symptom.** A till handed over, returned as a customer and redeemed 20.00. `balance` showed 27.00 spendable, takings included. Every payment was refused, and `settle` paid the 20.00 to the vendor.
- **Cause.** That device keeps account 0, which the ledger lets receive a deposit but pay only refunds. Settlement gave its whole balance to the vendor.
- **Fix.** A node refuses to submit a top-up of that account, and shows none of its balance as spendable. Settlement pays such a top-up, which an earlier release can submit, to the device's key.
- **Limit.** That device still cannot buy at the stall that it opened, which is a ledger rule.
- **Tests.** `takings_account_has_nothing_spendable_and_takes_no_top_up`, `top_up_of_the_takings_account_is_paid_to_its_device_and_not_to_the_vendor`.
