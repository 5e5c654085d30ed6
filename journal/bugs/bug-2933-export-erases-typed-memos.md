# Bug 2933: `export` erased notes in empty cells

- **Found by** the tester of the later fixes to settlement, a model, on real processes.
- **Symptom.** A note in an empty memo cell of a CSV export was replaced by the next export, with no copy.
- **Cause.** `covers_export` took an empty new cell for an unknown one, and did not read most columns.
- **Fix.** A new export covers an old one only if it fills each cell that the old one fills, except the name and key of an account that it may no longer know.
- **Test.** `export_keeps_notes_that_were_typed_into_empty_cells`, on real processes.
- **Cost.** None.
