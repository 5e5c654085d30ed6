# Bug 2642: `ticket evidence --all-receipts` omitted purchases with a ledger

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With the till lost, the vendor was paid 0.00 of 30.00.
- **Cause.** Only visited stalls had receipts. A joined stall's statement was saved only if value had come back.
- **Fix.** `export_sale_receipts` adds the statement of each stall that the device has joined as a customer.
- **Test.** `receipts_pay_a_lost_tills_sale_to_a_customer_with_a_ledger`.
