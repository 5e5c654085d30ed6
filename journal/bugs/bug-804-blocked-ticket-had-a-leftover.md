# Bug 804: a blocked ticket had an unmarked leftover

- **Found by** the operator tester, a model.
- **Symptom.** After `issuer block`, `settle` listed the ticket's whole value as leftover.
- **Cause.** The command recorded nothing, and settlement ignored the blocks in the statements.
- **Fix.** `issuer block` records the ticket in `huddle-decisions.csv`. The undrawn value of a blocked ticket with no replacement is `reserved`. A block that only a stall shows gives exit status 3.
- **Tests.** `blocked_ticket_is_marked_and_has_no_leftover`, `block_that_no_stall_has_entered_holds_until_its_row_is_deleted`.
