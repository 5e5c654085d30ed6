# Bug 109: eight zero bytes in the header erased the store

- **Found by** the tester of leads, a model.
- **Symptom.** With bytes 16 to 23 zeroed, the node truncated the file. Other damage was refused, but the attempt rewrote redb's header,
  so that repairing the damage no longer helped.
- **Cause.** Zeros, the most likely damage, meant "creation was interrupted". And redb repairs a file as it opens, before the store
  has checked its write-ahead log.
- **Fix.** Only the marker `CREATING` starts a creation again. redb's writes and the change of version are held back until the whole
  store has verified.
- **Related.** Damage to several records at the end of the write-ahead log passed for one torn write. Each commit now also writes the
  sequence number of the durable commits into the header, which costs one more written page and no more syncs.
- **Tests.** `zeroed_marker_loses_no_row`, `damaged_file_is_refused_unchanged_or_opens_whole` and
  `damage_to_several_records_at_the_end_of_the_write_ahead_log_is_refused`.
