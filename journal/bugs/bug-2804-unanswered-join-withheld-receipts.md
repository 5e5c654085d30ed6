# Bug 2804: an unanswered join made `ticket evidence --all-receipts` save nothing

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** The command failed, also with an unrelated damaged store.
- **Cause.** The fix of bug 2642 returned any group's error.
- **Fix.** It skips a store without a ledger, and the command names each one that does not open.
- **Test.** `receipts_pay_a_lost_tills_sale_to_a_customer_with_a_ledger` has such a join.
