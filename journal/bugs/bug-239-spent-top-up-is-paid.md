# Bug 239: a customer was paid a top-up that it had spent

- **Found by** the tester of the settlement fixes, a model.
- **Symptom.** An old receipt gave its holder 90.00 of the vendor's money. A kitty likewise listed debts that were repaid.
- **Cause.** The fix of bug 214 settled a missing account's earlier version as if it were current. The merge of two histories did too.
- **Fix.** That version's payments count, and its balance is unassigned. A group with a missing account lists no debts.
  With two histories, the takings exclude what each one's missing accounts may have received.
- **Rejected.** Covering the takings from the stale balance: voters could then declare an account archived and take its top-up with no signature.
- **Cost.** The vendor has a named shortfall until a file shows the account. An incomplete file of a second history can cause one too.
- **Test.** `stale_balance_is_paid_to_nobody`, `stale_top_up_does_not_cover_a_double_draw`,
  `repaid_debt_of_a_missing_account_is_not_listed`, `any_subset_of_a_stalls_files_pays_only_proven_balances`.
