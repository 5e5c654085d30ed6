# Bug 719: `statement --output` replaced the issuer's key

- **Found by** the clients tester, a model.
- **Symptom.** With `issuer.key` or `tickets.csv` as `--output`, the command exited with 0, and that file was lost.
- **Cause.** `statement`, `receipt` and `export` protected only proofs.
- **First fix.** A list of protected kinds: key files and issued batches. The tester of suspected faults, a model, then erased the decisions file and a payout batch.
- **Fix.** An output replaces only an empty file, or one of its own kind: [saved files](../saved-files.md).
- **Tests.** `saved_records_replace_no_key_and_no_issued_batch`, `output_replaces_only_an_empty_file_or_one_of_its_kind` and `export_replaces_only_an_export_whose_entries_it_has`.
