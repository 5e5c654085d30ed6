# Bug 312: anyone could sign for a small-order issuer key

- **Found by** the leads tester, a model.
- **Symptom.** With 64 zeros as the issuer, a forged ticket paid 90.00.
- **Cause.** ZIP 215 accepts such keys, and a constant signature verifies for them.
- **Fix.** A version-4 genesis record refuses them. An older group must still open and replay, so its ledger is unchanged, but its
  statement does not verify once it holds funds.
- **Test.** `issuer_of_small_order_founds_no_group_and_funds_no_statement`.
