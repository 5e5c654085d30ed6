# Bug 2316: `debts` was final without a continuation whose store did not open

- **Found by** the interface tester, a model, on real processes.
- **Symptom.** Ben owed 5.00 as final, instead of 45.00.
- **Cause.** Only running groups were searched for the lineage.
- **Fix.** The device store records each group's lineage. A store that does not open is missing from the sum, unless that record rules it out.
- **Test.** `continuation_without_a_quorum_is_not_continued_and_is_missed_if_its_store_is_damaged`.
- **Cost.** None.
