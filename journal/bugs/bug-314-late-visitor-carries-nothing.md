# Bug 314: a visitor carried no block or double spend that was a minute old

- **Found by** the stalls tester, a model.
- **Symptom.** A customer of two stalls held no proof, and the second stall refused neither ticket.
- **Cause.** A snapshot has only fingerprints of blocked tickets and no archived accounts, and customers skip backfill.
- **Fix.** Two queries fetch the missing blocks and the 256 newest archived accounts. Each part is verified against the ledger.
- **Test.** `late_customer_fetches_every_block_and_the_archived_draws`.
- **Cost.** An estimated 100 kB of spare airtime and disk per customer of a busy stall. The node starts the queries, so the
  simulator's figures do not include them. Older draws are left to settlement, since the cost would grow with the square of the customers.
