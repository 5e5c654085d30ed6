# Bug 3665: the customer's summary omitted a purchase under a `--with-ledger` code

- **Found by** the tester of leads, a model, on real processes.
- **Symptom.** `next_action` is `scan_stall` while the purchase is pending, and its amount is neither spendable nor held.
- **Cause.** The summary read only the visited stalls.
- **Fix.** It also reads the pending purchases of each running group.
- **Test.** `summary_names_the_pending_purchase_of_a_customer_with_a_ledger`.
