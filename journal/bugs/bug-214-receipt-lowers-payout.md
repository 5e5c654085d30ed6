# Bug 214: a receipt lowered the vendor's payout

- **Found by** the proofs and stalls testers, both models.
- **Symptom.** A staff statement paid 200.00, and 74.00 together with a later receipt.
- **Cause.** Settlement took the longest log, and completed it only with accounts that were already archived in another copy. A
  receipt holds no archived account but its parties'.
- **Fix.** A missing account is taken from the latest copy that holds it. Conflicts are also sought in the archive's key
  fingerprints and between earlier copies, or a clone's receipt would pass as a continuation. See
  [settlement-evidence.md](../settlement-evidence.md).
- **Test.** `later_receipt_keeps_the_sales_of_an_earlier_statement`,
  `receipt_of_a_second_history_that_archived_the_differing_accounts_cancels_no_sale`,
  `any_subset_of_files_settles_and_reissues_what_it_proves`.
