# Bug 2123: a new standby's failover stall accepted a blocked ticket

- **Found by** the stall tester, a model.
- **Symptom.** A standby joined from a checkpoint, and the till was lost before backfill. Its failover stall accepted a ticket that its own ledger of the first stall blocked.
- **Cause.** A ledger's state holds only fingerprints, and the next stall inherited only the revocations whose records the device held.
- **Fix.** The device store keeps the fingerprints of blocks in a gap. A voter [withholds](../withheld-draws.md) a draw that matches one.
- **Cost.** Such a purchase ends as `lapsed` after its timeout, not as `ticket_blocked`.
- **Test.** `failover_stall_refuses_a_ticket_that_its_origin_blocked_in_a_gap_of_the_log`.
