# Bug 2802: `export` erased that of another group with the same members

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** "70.00 hotel" was replaced by "5.00 coffee" at the same position.
- **Cause.** Only positions, kinds and keys were compared.
- **Fix.** Amounts and memos are too, and the other export is kept beside the new one: [saved files](../saved-files.md).
- **Test.** `export_keeps_an_edited_export_and_that_of_a_similar_group`.
