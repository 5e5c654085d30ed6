# Bug 107: a payment that was refused with `storage_failed` executed

- **Found by** the platform tester and the storage tester, both models, with one cause each.
- **Symptom.** A payment was refused on a full disk, and was final after a restart.
- **Causes.** `ENOSPC` from a sync inside redb counted as a full disk, although the file already held the transaction. And a flush that
  found the disk full stayed queued: the retry made it durable first, and the withdrawal only in a second transaction.
- **Fix.** No failed sync counts as a full disk, so the answer is `not_synced`. A failed flush is never performed: the retry opens redb
  again at its durable state and flushes the present buffer. A short write that omitted only a record's padding counts as written.
- **Rejected.** Answering `not_synced` for every failed flush is correct, but leaves the user in doubt on the most common full-disk path.
- **Failed attempt.** To probe for space before the costly reopening, the first version wrote the failed flush's pages without redb's
  header. redb reuses freed pages directly after a commit, so that corrupted the durable state; the test caught it. The probe now
  rewrites the bytes that are already there.
- **Cost.** Recovery from a failed flush verifies the whole file once.
- **Test.** `row_withdrawn_after_a_full_disk_never_appears` fails every pair of operations, with the page cache kept and lost.
