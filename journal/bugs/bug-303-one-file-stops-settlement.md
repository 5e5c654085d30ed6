# Bug 303: one file stopped the whole settlement

- **Found by** the proofs and leads testers, both models.
- **Symptom.** A file of 2.7 KB made `settle` panic, one of 9.7 MB hung it, and a dangling link aborted it.
- **Cause.** A certified snapshot could repeat a waiting account, the replay had no limit, and the directory walk stopped at its
  first error.
- **Fix.** Snapshots are checked for that and for oversized lists. The replay checks its limit of 30 s at every event and block,
  and archived accounts are looked up in an index. Unreadable entries, devices and files over 256 MiB are named. Any remaining
  panic refuses only its file, since no list of invariants is known to be complete.
- **Test.** `snapshot_that_repeats_a_waiting_account_is_refused`, `panic_during_verification_refuses_the_file`,
  `forks_that_every_block_must_examine_end_at_the_timeout`, `unreadable_entries_are_named_and_the_rest_is_settled`.
