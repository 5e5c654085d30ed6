# Bug 573: concurrent `receipt` commands lost receipts

- **Found by** the clients tester, a model.
- **Symptom.** Six commands with one `--output` all exited with 0, and as few as two receipts remained.
- **Cause.** The check of the old file, its copy and its replacement were not atomic.
- **Fix.** `receipt`, `statement`, `export` and the commands that save proofs hold a lock file in the output's directory for that. `receipt --json` names the copy.
- **Test.** `concurrent_receipts_with_one_output_file_are_all_kept`.
- **Failed attempt.** A lock on the directory itself hung under `flock DIRECTORY huddle …`, as a tester of the fix, a model, found:
  `command_finishes_while_its_caller_locks_the_output_directory_and_leaves_no_lock_file`.
- **Limit.** On a file system without locks, they write without the lock.
