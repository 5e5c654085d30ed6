# Bug 3461: restored phones with no other in range pass on no new entries

- **Found by** a developer, a model, with `random_outages.rs`.
- **Symptom.** Two members restore backups during a stall, beside nobody else. Each one's `debts` counts its own new expense, and not the other's.
- **Cause.** A store signs nothing before a neighbor has told it that it has caught up, and a restored store tells that to nobody.
- **Not chosen.** It could sign during a stall, since the digests keep a stale chain from executing. But its first entry would then leave with its first request for a carrier,
  before its query has reached a holder, which brings back bug 2890.
- **Open.** The entries spread once either has met an intact phone. `restored_members_exchange_their_entries_with_nobody_else_in_range` is expected to fail.
