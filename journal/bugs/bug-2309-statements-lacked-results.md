# Bug 2309: the statements of closed groups gave no final sum

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** They omitted an expense that the nodes counted, and stayed provisional after a copied payment.
- **Cause.** A statement has no log, so the sum guessed from a nonce whether an original was applied.
- **Fix.** The statement of a continued group holds the end of its log, which verifies against its Merkle peaks.
- **Test.** `sum_of_closed_groups_is_final_exactly_if_it_has_both`.
- **Cost.** Such a file is larger, and shows the group's entries to its reader.
