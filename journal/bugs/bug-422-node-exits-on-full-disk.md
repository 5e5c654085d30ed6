# Bug 422: a node did not start on a full disk

- **Found by** the storage tester, a model.
- **Symptom.** Exit status 1 with "cannot write the API token file", so `delete` could not free space either.
- **Cause.** Publishing the endpoint needed two new files. Behind that, a store that needed space to open stayed unavailable until a restart.
- **Fix.** A start removes the last run's endpoint files first, and a clean stop keeps them under other names as a reserve. A store that
  finds the disk full is opened again every 2 s, on the maintenance thread.
- **Rejected.** Retrying after every error would start a stale copy of a store as soon as the intact one released their counter.
- **Test.** `node_starts_on_a_full_disk_and_opens_its_group_once_there_is_space`.
