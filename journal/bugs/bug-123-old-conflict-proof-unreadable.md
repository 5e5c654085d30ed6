# Bug 123: a `history_conflict` proof of release 0.2.0 did not verify

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** `verify` and `settle` called it not a proof file.
- **Cause.** `subtrees` had become a pair within file version 2.
- **Fix.** A single list is read as that of the second statement. The refusal of a 0.1.0 receipt, which blamed `--parties-only`,
  now names both causes.
- **Test.** `history_conflict_of_release_0_2_has_subtrees_of_the_second_statement_only`.
