# Bug 2807: `issuer` wrote files past the limit on columns

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** `redact` refused what `issuer ticket` had written.
- **Cause.** The check of the output did not count columns, and `issuer vendor` had none.
- **Fix.** Both check all limits before they write.
- **Test.** `csv_file_past_a_limit_is_refused_with_that_limit`.
