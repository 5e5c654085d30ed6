# Bug 271: an id of a deleted group executed again after a move or an upgrade (partly open)

- **Found by** the operator tester, a model.
- **Symptom.** `pay --id` paid again in the next group after the data directory had moved to another device. It also did if release 0.3.0 had accepted
  the id, and the store was damaged after the upgrade.
- **Cause.** The fix of bug 252 kept the ids only in the state directory, which does not move, and read a store's ids only at its deletion.
- **Fix.** The data directory has a second copy of each file, and opening a store adds its ids to both.
- **Tests.** `an_id_from_a_deleted_group_is_refused_after_a_move_of_the_data_directory` and
  `an_id_that_only_the_store_held_is_refused_after_the_store_is_damaged_and_deleted`.
- **Cost.** A second append of 6 bytes per accepted request. Each start reads every submission id of each store.
- **Open.** A device that has only the key executes the id in its next group. So does one whose store was deleted or damaged before the upgrade from 0.3.0.
- **Why it stays.** That device has the same files, and reaches the same logs, whether the id is new or was used in a group that it does not know. Refusing one
  would refuse both. A command whose `--group` is an id never reaches another group.
- **Test of the open case.** `an_id_from_a_deleted_group_is_refused_after_a_move_of_only_the_key`, expected to fail.
