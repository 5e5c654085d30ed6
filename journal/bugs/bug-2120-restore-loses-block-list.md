# Bug 2120: a restore lost the block list

- **Found by** the storage tester, a model.
- **Symptom.** A till that was restored from before a list reopened its stall, and a listed ticket paid 40.00.
- **Cause.** Segments were files in the data directory, and only single revocations were in the device store.
- **Fix.** Segments are rows of the [device store](../device-facts.md). A start imports `blocks/` and removes it.
- **Cost.** By arithmetic, a list of 60,000 takes 4.3 MB in each of the store's two files, and is held twice in memory.
- **Test.** `till_that_is_restored_from_before_a_list_refuses_its_tickets_at_the_next_stall`, and the simulation's `blocks` oracle.
