# Bug 2222: a journal column "Sale ID" disabled `--id`

- **Found by** the tester of library assumptions, a model, on real processes.
- **Symptom.** Two commands with one id sold two tickets.
- **Cause.** The reader took a space for an underscore, and the writer did not.
- **Fix.** Both use `is_same_name`, as does the choice of carried columns.
- **Test.** `gate_finds_its_columns_under_other_spellings_and_keeps_replacement_characters`.
