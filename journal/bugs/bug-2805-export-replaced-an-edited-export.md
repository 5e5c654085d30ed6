# Bug 2805: a restored node's `export` erased an edited or truncated export

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** One payment replaced six.
- **Cause.** The fix of bug 719 took the rows before the first unreadable one for the whole file.
- **Fix.** An export that does not parse is covered only if it is the start of the new one.
- **Test.** `export_keeps_an_edited_export_and_that_of_a_similar_group`.
