# Bug 706: a stall of 0.1.0 takes no block

- **Found by** the operator tester, a model.
- **Symptom.** `ticket block` said that the ticket is not valid in this group, and the lost ticket then paid 50.00 there.
- **Cause.** The ledger rules of version 2 have no revocation.
- **Partial fix.** The error now says that the stall still accepts the ticket, and advises a new stall. Ordering the block would change a released ledger rule.
- **Failed attempt.** The till kept the revoked key, and refused to carry entries that draw on it. In the engine harness the blocked ticket still paid.
  In version 2 a ticket holder becomes a voter, and orders its entries in its own events, without a carrier. The fixes of 296 and 301 act only on carried entries.
  Refusing the ticket's join was not tried: it would not stop a holder who has joined, joins with another ticket, or asks any voter that lacks the block.
- **Tests.** `version_2_stall_reports_that_it_cannot_block_a_ticket`. `version_2_stall_blocks_a_ticket` is expected to fail.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `vendor_continues_after_its_archived_stalls_with_their_blocks_and_takings`, and `tickets_of_every_release_pay_at_a_new_stall_and_settle_with_the_archives` for the refusal of an old stall's code. A till that still runs an earlier release accepts the ticket.
