# Bug 2215: `--lost-stall` was ignored for a stall that was never collected

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** `reissue` and the final batch failed, and advised the option that had been passed.
- **Cause.** No file links such a stall to its vendor.
- **Fix.** `--lost-vendor KEY` excuses it, and is recorded with `--challenge`. `--lost-stall` counts as that for one command, if exactly one vendor is missing and no input or recorded decision names the stall.
- **Test.** `vendors_without_any_file_are_declared_lost_one_by_one`.
- **Cost.** If that stall was another vendor's, the missing one is excused wrongly. The output names it.
