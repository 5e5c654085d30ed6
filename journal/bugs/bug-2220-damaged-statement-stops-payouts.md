# Bug 2220: a paid stall's damaged statement stopped every payout

- **Found by** the suspected-losses tester, a model, in release 0.5.0.
- **Symptom.** `--lost-stall` was ignored, and the error did not name the refused file.
- **Cause.** The journal's groups were not among the known stalls, and the check of lengths had no override.
- **Fix.** They are, a lost stall is exempt, and the error lists the refused files.
- **Test.** `paid_stall_whose_only_file_is_damaged_can_be_declared_lost`.
- **Cost.** The lost sales return to their tickets, and the vendor shows as overpaid by them.
