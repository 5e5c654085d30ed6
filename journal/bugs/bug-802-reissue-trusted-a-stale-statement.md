# Bug 802: `reissue` trusted a stale statement

- **Found by** the operator tester, a model.
- **Symptom.** The statement preceded a purchase of 60.00, so a ticket of 100.00 cost 160.00.
- **Cause.** The ticket was blocked after the statement, so nothing bounded what it paid in between.
- **Fix.** [Each stall must be closed or show the block](../final-statements.md). A vendor with only closed stalls must attest that it holds the block. `--accept-stale` overrides both.
- **Limit.** A stall that is opened after its vendor's last export, on a device without the block, still accepts the ticket.
- **Tests.** `reissue_waits_for_the_block_so_that_a_ticket_costs_at_most_its_value`, `reissue_refuses_a_closing_statement_without_the_block`.
