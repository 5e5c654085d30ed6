# Bug 2124: listed tickets paid once a ledger held 2,048 blocks

- **Found by** the tester of limits, a model.
- **Symptom.** After 2,048 listed tickets had been presented, each further one paid, also at the till's next stall, which ordered the same 2,048 first.
- **Cause.** A block without an effect was no prerequisite, so the draw was carried alone. Each block that came from a segment was stored as a revocation.
- **Fix.** A voter [withholds](../withheld-draws.md) such a draw until it has lapsed. Blocks that a held segment covers are not inherited.
- **Cost.** At a full ledger the refusal takes the purchase's timeout.
- **Test.** `blocked_ticket_does_not_pay_at_a_stall_whose_ledger_has_no_room_for_its_block` and `next_stall_does_not_order_the_blocks_that_came_from_a_list`.
