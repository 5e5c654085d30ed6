# Bug 416: a blocked ticket locked out the valid ones

- **Found by** the stalls and proofs testers, both models.
- **Symptom.** Every purchase at a new stall failed as `ticket_blocked`, even with `--ticket`.
- **Cause.** The device always joined with the ticket that had most left.
- **Fix.** If the ledger refuses the ticket, the engine joins with another. Before it has the ledger, it draws only on the ticket that
  the stall has answered for.
- **Cost.** A first purchase that needs another ticket waits for the ledger.
- **Test.** `blocked_ticket_does_not_keep_another_from_joining_and_paying` in `huddle-engine/tests/engine/purchases/faults.rs`.
