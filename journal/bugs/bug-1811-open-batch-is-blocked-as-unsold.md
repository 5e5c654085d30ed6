# Bug 1811: `--add-unsold` accepts a batch that its gate has not closed

- **Found by** the referee, a model, and reproduced with the release build of 0f882d9f. It is open.
- **Sequence.** The operator issues a batch, and gives the cashier copies of both files. The gate sells a ticket. The operator runs `issuer block-list --add-unsold` on the files that it kept, and the gate sells another.
- **Symptom.** The command exits with 0 and blocks both sold tickets, which no stall can undo. These are the limits of [bug 1471](bug-1471-old-journal-blocks-sold-tickets.md) and [bug 1660](bug-1660-gate-sold-a-blocked-ticket.md).
- **Cause.** The command infers from a batch without marks that nothing was sold.
- **Proposed fix.** A `gate close` marks the batch and ends its sales, and `--add-unsold` refuses a batch without that mark. Every copy of a closed batch has all sales. If `gate close` requires the counted takings, it also refuses an old copy.
- **Test.** `batch_and_journal_that_were_copied_before_a_sale_block_no_sold_ticket` is expected to fail, as bug 1471.
