# Bugs 252 and 245: a command with `--id` executed again after its group was deleted

- **Found by** the operator tester and the clients tester, both models.
- **Symptom.** After `delete`, the same `pay --id` paid in the next default group, and `dissolve --id` dissolved it.
- **Cause.** The check of bug 204 asked only the running groups.
- **Fix.** `delete` writes a hash of each id, and the tags of lost stores' entries, to the state directory, and the check reads them too. On a full disk it
  writes them after it has removed the store.
- **Tests.** `an_id_from_a_deleted_group_needs_the_id_of_a_group`, `deletion_on_a_full_disk_keeps_the_submission_ids` and
  `an_id_of_a_lost_store_does_not_pay_in_the_next_default_group`.
- **Cost.** 6 bytes per submission of a deleted group, for good, and one more request per command with `--id`. The ids of a store that is unreadable when it is
  deleted, or that an earlier release deleted, stay unknown.
