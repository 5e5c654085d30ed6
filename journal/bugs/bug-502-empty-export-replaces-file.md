# Bug 502: an export of a wiped store replaced a full file

- **Found by** the clients tester, a model.
- **Symptom.** `export` wrote no rows and exited with 0.
- **Cause.** It checked only for gaps, and an empty or restored store has none.
- **Fix.** An empty store answers `not_caught_up`. Any other node that is not current says so in a header. The command then warns,
  and replaces no longer file.
- **Rejected.** Refusing whenever the node is not current: a member of a group that has lost its quorum could never export.
- **Test.** `export_of_an_empty_or_outdated_store_replaces_no_longer_file`.
