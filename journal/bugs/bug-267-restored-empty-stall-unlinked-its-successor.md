# Bug 267: after a deleted empty stall was restored, no stall named its successor

- **Found by** the operator tester, a model.
- **Symptom.** Stall A was backed up, dissolved and deleted without a sale, and B sold 40.00. After the restore, `stall reopen` founded C, which named A.
  Without B's statement `settle` paid 5.00 of 45.00 with status 0, and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** B had skipped A's tombstone, so `reopen` found no successor of A.
- **Fix.** The tombstones of bugs 253 and 262 are removed: a new stall names a deleted one like any other. Concurrent calls of `open` or `reopen` also forked
  the chain, with one stall per call, and now hold a lock.
- **Tests.** `huddle-node/tests/node/stall_chain.rs`, with seeded sequences of open, reopen, draw, sale, dissolve, delete, loss and restore. Two tests in
  `stalls.rs` asserted the skip, and now assert the link.
- **Cost.** Settlement needs the statement of an empty stall too; see [bug 268](bug-268-deleted-stall-with-draws-was-unlinked.md).
- **Limit.** A stall names one predecessor. Nothing names the latest stall of a chain, and tills that open stalls independently form several chains.
