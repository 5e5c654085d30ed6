# Bug 1811: `--add-unsold` accepted a batch that its gate had not closed

- **Found by** the referee, a model, and reproduced with the release build of 0f882d9f. No release had it.
- **Sequence.** The operator issues a batch, and gives the cashier copies of both files. The gate sells a ticket. The operator runs `issuer block-list --add-unsold` on the files that it kept, and the gate sells another.
- **Symptom.** The command exited with 0 and blocked both sold tickets, which no stall can undo. These were the limits of [bug 1471](bug-1471-old-journal-blocks-sold-tickets.md) and [bug 1660](bug-1660-gate-sold-a-blocked-ticket.md).
- **Cause.** The command inferred from a batch without marks that nothing was sold.
- **Fix.** `gate close` marks each unsold ticket `closed`, which ends the batch's sales, and `--add-unsold` refuses a batch with an unsold ticket that lacks the mark. Every copy of a closed batch marks all sales.
  `gate close` requires the counted takings and refuses any difference from the journal, so it also refuses old copies.
  Files without a sale, as the operator's own copies are, also need `--never-used`.
- **Limit.** Closing a later copy does not stop the gate. With a `--drawer` that equals the copy's sales, the gate's other sales are blocked: the command has the same input as if the gate had sold no more. `copy_that_is_closed_with_its_own_sales_blocks_no_later_sale` is expected to fail.
- **Test.** `batch_and_journal_that_were_copied_before_a_sale_block_no_sold_ticket`. Without the fix, `--add-unsold` exits with 0 and blocks all three tickets.
