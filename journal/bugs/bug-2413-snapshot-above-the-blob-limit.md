# Bug 2413: a snapshot above 1 MiB is never sent

- **Found by** the tester of limits, a model, with real processes: 32 customers with a ledger that each returned to a stall 520 times.
- **Symptom.** A returning staff device stayed `catching_up`, and a new customer `joining`, with no error.
- **Cause.** `BlobSender::set_order` omits a blob above `MAX_BLOB_BYTES`, and no limit of the ledger bounds the sum of the accounts' signed ranges.
- **Fix.** That of [bug 2412](bug-2412-large-snapshot-never-arrives.md): no blob holds more than a part. A member with release 0.5.0 still cannot fetch such a snapshot, and its server now logs that.
- **Test.** `snapshot_above_the_blob_limit_arrives_once_although_checkpoints_and_servers_change`. The tester's script passed after 7 s, in one run.
