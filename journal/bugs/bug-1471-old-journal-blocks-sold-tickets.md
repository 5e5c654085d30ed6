# Bug 1471: an old or foreign journal had sold tickets blocked

- **Found by** the failover and payout tester, a model, on real processes.
- **Sequence.** A cashier sells 110 tickets. The operator runs `issuer block-list --add-unsold` with that batch, and with an old copy of its journal or another cashier's empty one.
- **Symptom.** It blocked the sold tickets too, and no stall can undo a block. `gate report` listed them as unsold with exit status 0. Only `gate sell` refused the pair,
  and it sold the last ticket again if the journal lacked just that sale.
- **Fix.** The batch marks each sale, and all three commands refuse a journal that lacks one.
- **Wrong guess.** A copy of the batch from before the sales has no marks, and was first held to be undetectable. The referee, a model, refuted that: the command can refuse every batch
  that its gate has not closed, and now does ([bug 1811](bug-1811-open-batch-is-blocked-as-unsold.md)).
- **Tests.** `journal_that_lacks_the_latest_sale_blocks_and_reports_nothing` and `batch_and_journal_that_were_copied_before_a_sale_block_no_sold_ticket`.
