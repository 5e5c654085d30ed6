# Bug 292: concurrent `issuer` commands replaced each other's output

- **Found by** the operator tester, a model.
- **Symptom.** Two `reissue` commands with two copies of the key both succeeded, and one row was lost, so `settle` paid 50.00 too much. Two batches with one
  `--output` also both succeeded.
- **Cause.** `reissue` locked only the key file. The other commands checked that their output was absent, and later replaced it.
- **Fix.** `reissue`, `create-key` and the batches hold the lock of bug 573 from the check to the write.
- **Limit.** Where that lock cannot be taken, only the key's lock of `reissue` remains.
- **Tests.** `concurrent_reissues_with_copies_of_the_key_keep_every_row`, `only_one_of_concurrent_commands_creates_a_file`.
