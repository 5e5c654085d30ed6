# Bug 541: a directory that 0.2.0 had stopped did not start on a full disk

- **Found by** the operator tester, a model.
- **Symptom.** Exit status 1 with "cannot write the API token file".
- **Cause.** Only 0.3.0 leaves the files that reserve that space (bug 422).
- **Fix.** The node logs the cause, runs its groups, and retries every 2 s. Its API starts once there is space.
- **Rejected.** Linking the files to a shared temporary directory: another local user could recreate it after a crash.
- **Also.** A start removed the reserved files before it wrote the new ones, so a store could take their space in between. The test of bug 422 then failed
  in 1 of 10 runs. On a full disk they are now overwritten in place, and it passed 30 of 30.
- **Test.** `node_without_reserved_endpoint_files_waits_for_space`.
