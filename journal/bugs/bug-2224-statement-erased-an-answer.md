# Bug 2224: a later statement erased the signed challenge

- **Found by** the payouts tester, a model, on real processes.
- **Symptom.** After a plain `collect`, a settlement that had been complete lacked the till's answer.
- **Cause.** `covers_statement` ignored the exporter and the attestation.
- **Fix.** A statement whose attestation the new one does not cover is kept beside it: [saved files](../saved-files.md).
- **Test.** `later_statements_keep_each_devices_answer_to_the_challenge`.
