# Bug 462: after a failed sync the store did not open until a remount (partly open)

- **Found by** the core tester, a model. It came from the second fix of bug 106, and was in no release.
- **Symptom.** With the device healthy again, each restart got EIO for one block of the write-ahead log. Nothing was lost.
- **Cause.** Opening evicted the page of the failed write, and Linux 6.18 then refused to read that block. Why it does so is not established.
- **Fix.** Opening reads each 2 MiB before it evicts them, and writes them again if they have become unreadable.
  Treating the block as the log's end would have hidden real damage.
- **Still open.** If the kernel has dropped the page before the restart, no copy is left and opening fails until a remount, as in 0.3.0.
  A tester of this fix, a model, showed that with `fadvise`.
- **Failed attempts.** After the eviction, `filefrag` shows the block as a delayed allocation without a location, and the whole device is
  readable. Neither reading with `O_DIRECT` nor `fallocate` makes the block readable.
- **Not tried.** Opening could zero an unreadable block that `FIEMAP` still reports as delayed after a sync, since the disk holds no data for it.
  That `ioctl` needs unsafe code or a new dependency.
- **Cost.** A cold start reads the file twice, and syncs once more.
- **Test.** `only_an_unreadable_chunk_is_written_again_from_the_cache`, on a mock. The fault itself needs a loop device.
  `file_reloads_after_the_kernel_has_evicted_the_page_of_a_failed_write`, on the same mock, is expected to fail.
