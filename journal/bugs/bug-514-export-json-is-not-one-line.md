# Bug 514: `export --json` did not print one line

- **Found by** the clients tester, a model.
- **Symptom.** It printed one line per entry, and with `--output` nothing.
- **Cause.** The node put line breaks between the entries, and the command had no result for a saved file.
- **Fix.** The array is one line. With `--output` the command prints `path` and `is_current`.
- **Cost.** Line-based tools no longer split an export by entry.
- **Test.** `export_with_json_prints_one_line`.
