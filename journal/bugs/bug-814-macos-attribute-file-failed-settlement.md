# Bug 814: an attribute file of macOS failed `settle` and `reissue`

- **Found by** a tester, a model.
- **Symptom.** A directory that macOS had copied held `._NAME.json`. `settle` exited with 3, and `reissue` refused.
- **Cause.** Every `*.json` file was read as a statement.
- **Fix.** A file whose name starts with `._` is skipped if it does not parse. A statement with such a name is still settled.
- **Test.** `attribute_files_of_macos_are_skipped_and_a_statement_with_such_a_name_is_not`.
