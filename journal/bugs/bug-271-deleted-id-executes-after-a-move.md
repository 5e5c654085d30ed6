# Bug 271: an id of a deleted group executed again after a move or an upgrade (the rest has no fix)

- **Found by** the operator tester, a model.
- **Symptom.** `pay --id` paid again in the next group after the data directory had moved to another device. It also did if release 0.3.0 had accepted
  the id, and the store was damaged after the upgrade.
- **Cause.** The fix of bug 252 kept the ids only in the state directory, which does not move, and read a store's ids only at its deletion.
- **Fix.** The data directory has a second copy of each file, and opening a store adds its ids to both.
- **Tests.** `an_id_from_a_deleted_group_is_refused_after_a_move_of_the_data_directory` and
  `an_id_that_only_the_store_held_is_refused_after_the_store_is_damaged_and_deleted`.
- **Cost.** A second append of 6 bytes per accepted request. Each start reads every submission id of each store.
- **Open.** A device that has only the key executes the id in its next group. So does one whose store was deleted or damaged before the upgrade from 0.3.0.
- **Mitigation.** A command whose `--group` is an id never reaches another group. The advice after an unknown outcome now names both the id and the group.
- **Test of the open case.** `an_id_from_a_deleted_group_is_refused_after_a_move_of_only_the_key`, expected to fail.

## Why the open case has no fix

A fix must satisfy both of these, for a command with `--id X` whose group is selected by default or by name:

- **Safety.** It is refused if the key has submitted `X` in another group.
- **Progress.** It is accepted on at least some device if the key has never used `X`. The documented way to pay from a script needs that on every device.

Assume that a key file can be copied without changing the original device, and that devices share no server. Both are given.

1. Take any run `R` in which a device `D` accepts the command in a group `G`. Progress says that one exists.
2. Build `R2` from it. Before the command, the key file is copied to a device `E`, which is never in range of another. `E` founds a group, submits `X` there,
   dissolves the group and deletes it. Everything else is as in `R`.
3. `E` sends nothing that anyone receives, and a copy writes nothing on `D`. So `D` has the same files, random values, clock readings and received
   datagrams in both runs, and `G` has the same log. `D` therefore accepts the command in `R2`, which violates safety.

The argument does not depend on what `D` stores, or on whether `D` generated the key. A key file that recorded its ids would not help, because the copy can precede them.
So the only safe rule refuses every `--id` without a group id on every device, which removes the feature.

**The narrow refusal** would refuse such commands only on a device whose key was imported. It is not a fix: step 1 applies to each device that still accepts them.
It would pass the test above, by refusing every new id too, for as long as that device exists, because no later event shows that the key's other groups are all known.
It also needs the marker whose three wrong cases [bug 717](bug-717-paid-id-lapses-with-imported-key.md) lists. It was not built.

The node does refuse whenever it has a record of the doubt: an id in its index, or a known group whose history is incomplete (bug 890).

## Verdict

**The argument holds,** according to the design referee, a model. It also covers ids that were lost before the upgrade. The narrow refusal leaves the same error on the device that generated the key.
An id that embeds its group would be safe, but that is the `--group` mitigation in another form.
