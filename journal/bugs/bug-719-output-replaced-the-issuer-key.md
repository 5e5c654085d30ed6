# Bug 719: `statement --output` replaced the issuer's key

- **Found by** the clients tester, a model.
- **Symptom.** With `issuer.key` or `tickets.csv` as `--output`, the command exited with 0, and that file was lost.
- **Cause.** `statement`, `receipt` and `export` protected only proofs.
- **Fix.** They refuse with `file_exists` to replace a key file, or a CSV file with a column `ticket`, `vendor` or `top_up`.
- **Rejected.** Refusing every existing file would break repeated exports to one path, and the replacement of a truncated statement.
- **Limit.** They replace any other file that `--output` names, also one in a node's data directory.
- **Test.** `saved_records_replace_no_key_and_no_issued_batch`.
