# Bug 2318: `continue` reported a group that commands did not select

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** After generation 2 was dissolved, it returned generation 1.
- **Cause.** The node skipped ended groups, and the command line did not.
- **Fix.** Both use `Status::continues_group`. If the latest group has ended, the error names it.
- **Test.** `closed_continuation_is_continued_only_by_naming_it`.
- **Cost.** None.
