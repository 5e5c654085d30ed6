# Bug 133: a failed id executed when it was repeated after a wipe

- **Found by** the core tester, a model, under load. A developer, a model, reproduced it.
- **Symptom.** A payment read `failed`. After the store was wiped, the same id and request paid, so a client that had paid again under
  a new id paid twice.
- **Cause.** Only the store knew of a failure. Executed requests are recognized by their tags in the log, and a failed one has no entry.
- **Fix.** A failure's tag is synced to the state directory before the store records it. A new submission with such a tag is cancelled
  like one from a backup: it gets its result from the log if it has one, and otherwise fails as `store_restored`. Opening a store adds
  the failures that it holds already.
- **Cost.** One empty file and two syncs per failure, except in a dissolved group, and one file lookup per submission.
- **Tests.** `failed_id_does_not_execute_after_a_wipe` and `failed_id_does_not_execute_after_a_move_of_the_store_and_a_wipe`.
