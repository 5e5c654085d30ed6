# Bug 3224: `debts` and `statement` failed on a running node of 0.5.0

- **Found by** the kitty tester, a model, on real processes. Bug 3000 is the same.
- **Symptom.** The new command line stopped with "missing field `is_repayment`".
- **Cause.** Six new fields of the debts view had no default.
- **Fix.** Each has one. The API's schema still requires them, because this release always sends them.
- **Test.** `debts_of_a_node_of_release_0_5_0_are_decoded`.
