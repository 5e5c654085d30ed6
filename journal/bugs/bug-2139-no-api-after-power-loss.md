# Bug 2139: after a power loss, a full disk kept the API from starting

- **Found by** the storage tester, a model.
- **Symptom.** Every command said that no node runs, including `delete`.
- **Cause.** A start on a full disk reuses the blocks of the last run's `api-url` and `api-token`. They were never synced, so a power loss left them empty.
- **Fix.** Both files are synced before their rename.
- **Cost.** Two syncs per start.
- **Test.** `endpoint_files_are_synced_before_they_are_published`.
