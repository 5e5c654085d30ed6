# Bugs 252 and 245: a command with `--id` executed again after its group was deleted

- **Found by** the operator tester and the clients tester, both models.
- **Symptom.** After `delete`, the same `pay --id` paid in the next default group, and `dissolve --id` dissolved it.
- **Cause.** The check of bug 204 asked only the running groups.
- **Fix.** The HTTP API appends a hash of each accepted id to a file in the state directory, without a sync, and the check reads those files too. `delete`
  durably adds the store's ids and the tags of lost stores' entries; on a full disk it does so after it has removed the store.
- **Tests.** `an_id_from_a_deleted_group_needs_the_id_of_a_group`, `an_id_from_a_damaged_and_deleted_store_is_refused_in_the_next_group`,
  `deletion_on_a_full_disk_keeps_the_submission_ids` and `an_id_of_a_lost_store_does_not_pay_in_the_next_default_group`.
- **Cost.** 6 bytes per accepted request and 6 more at deletion, for good, and one more request per command with `--id`. Ids that an earlier release deleted stay unknown.
- **First attempt.** Writing the ids only at deletion missed those of a damaged store.
