# Bug 2307: deleting a continuation changed final debts

- **Found by** the browser tester, a model; the kitty tester, a model, confirmed it through the command line.
- **Symptom.** Ben's final position went from +20.00 to -25.00.
- **Cause.** The sum covered the stores that were left, and the device had no record of the other.
- **Fix.** The old group's link names it, and so does a row of the device store. The wallet's form warns.
- **Test.** `device_remembers_a_deleted_continuation_that_no_ledger_names`.
- **Cost.** One row per group.
