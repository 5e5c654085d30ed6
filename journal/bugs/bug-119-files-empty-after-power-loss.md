# Bug 119: files of `settle` and `proofs` were empty after a power loss

- **Found by** the platform and leads testers, both models.
- **Symptom.** Files of 0 bytes, after status 0.
- **Cause.** They were written with no sync.
- **Fix.** They use the atomic writer of the other commands, and each new directory is synced. That costs two syncs per file, and
  only their owner can read them.
- **Test.** `every_written_file_and_directory_is_synced`.
