# Bug 110: on a full disk, `delete` removed the active group

- **Found by** the clients tester, a model.
- **Symptom.** `huddle delete --discard-records`, run to free space, removed the active group and kept the dissolved one.
- **Cause.** Every halted group was deletable, although a full disk halts one only for a while. And the default group is the active one.
- **Fix.** A group that a storage fault has halted is deletable only if the account has left it or it has ended. With several groups on
  the device, `delete --discard-records` needs `--group`.
- **Tests.** `active_group_that_a_full_disk_halted_is_not_deleted` and `records_of_one_of_several_groups_are_discarded_only_by_name`.

A tester of the fix, a model, reached the same loss after a restart on the full disk, when the store could not open. `delete` now refuses such a store, so a finished
group cannot be deleted then either.
