# Bug 141: a receipt replaced another stall's only receipt

- **Found by** the operator tester, a model.
- **Symptom.** The guide's `receipt --output receipt.json`, run at a second stall, exited with 0 and removed the only proof of a sale of 40.00.
- **Cause.** The fix of bug 131 protected only statements, and compared only their lengths and counts of missing accounts. So a statement without the old
  one's member payments, one of another history, and any `export --output` also replaced a proof.
- **Fix.** No verified proof is replaced, except a statement by one that continues its history and has its accounts and a stall's member payments, and a
  receipt by one of the same record with such a statement. Any other receipt replaces it after a copy is made beside it, named by its hash.
- **Tests.** `saved_receipt_is_kept_unless_its_replacement_proves_as_much` and `statement_is_not_replaced_by_another_history_or_by_one_without_its_member_payments`.
- **Failed attempt.** Refusing those receipts too caused [bug 560](bug-560-repeated-receipt-refused.md).
