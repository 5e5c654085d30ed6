# Bug 106: a failed sync and a restart corrupted the store at the next reboot

- **Found by** the platform tester, a model, on ext4 over a thin-provisioned device that was full for 3 s.
- **Symptom.** The till halted, was restarted and sold on. After a remount its store was `Corrupt`.
- **Cause.** After a failed writeback Linux marks the page clean and keeps it cached. Opening read the record from the cache, and its
  own sync skipped the page. The same held for redb's pages, the extent map and the rollback counter.
- **Fix.** Opening writes the unsealed records, the header, the map and the counter again before it syncs. A flush is two-phase, so
  redb's header never names pages that are not durable. redb's compaction is not two-phase, so a row marks it, and opening rewrites the
  whole file after an interrupted one.
- **Wrong guesses.** Rewriting only the log, as first suggested, leaves the bug in a flush. Rewriting the whole log and header page at
  each opening broke the journal's bound on written bytes.
- **Cost.** One more sync per flush, about every 64 commits, and one more per opening.
- **Tests.** In `huddle-store/tests/store/faults.rs`: `rows_shown_after_any_failure_and_a_restart_survive_a_power_loss`,
  `rows_survive_any_failure_of_a_compaction_a_restart_and_a_power_loss` and `counter_value_read_after_a_failed_sync_survives_a_power_loss`.

## Second fix

- **Found by** the platform tester's script, which failed on every run under Linux 6.18.
- **Cause, inferred from the fix.** The cached page of the failed write stays mapped to an extent that is marked as unwritten. Writing it again does not clear that mark.
- **Fix.** Opening syncs the file and evicts its pages, so it reads what the disk holds. The script then passed 3 of 3 runs.
- **Cost.** One more sync and a cold read per opening.
- **Test.** `opening_reads_the_disk_instead_of_the_page_cache`. The fault itself needs a loop device, which no test has.
