# Bug 506: a final payment's receipt needed contact after a catch-up

- **Found by** the proofs, stalls, storage and clients testers, all models.
- **Symptom.** `receipt` failed with `log_unavailable` out of range.
- **Cause.** A receipt needed a Merkle path across the gap. Proving the record by the account's hash chain fixed the reported
  cases. It still failed if the other party had been archived during the gap.
- **Fix.** Such a receipt omits that party, and the export requests its archived state for the next one.
- **Tests.** `missing_archived_accounts_withhold_who_pays_whom_but_no_receipt` and
  `shown_payments_keep_their_receipts_at_every_moment_of_repeated_catch_ups`.
- **Related.** A statement that lacked archived accounts cleared the remaining balances, and so listed other payments than the
  other members saw. It now lists none, and requests the accounts.
