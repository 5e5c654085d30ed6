# Bug 706: a stall of 0.1.0 takes no block (open)

- **Found by** the operator tester, a model.
- **Symptom.** `ticket block` said that the ticket is not valid in this group, and the lost ticket then paid 50.00 there.
- **Cause.** The ledger rules of version 2 have no revocation.
- **Partial fix.** The error now says that the stall still accepts the ticket, and advises a new stall. Ordering the block would change a released ledger rule.
  A till could refuse to carry the ticket's draws instead; that was not tried.
- **Tests.** `version_2_stall_reports_that_it_cannot_block_a_ticket`. `version_2_stall_blocks_a_ticket` is expected to fail.
