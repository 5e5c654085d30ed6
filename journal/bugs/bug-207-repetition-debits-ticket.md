# Bug 207: repeating a paid purchase debited the ticket again

- **Found by** the storage, stalls and history testers, all models.
- **Symptom.** After a restore the stall was paid once, and the tickets lost the amount twice.
- **Cause.** The device signed a new draw before it had its history, and dropped the entry once it found the first result.
- **Fix.** A device with signs of another store signs no purchase until an entry of its own is ordered. Value that was lost this way
  returns at the next visit, when the unknown draw is voided.
- **Failed attempt.** Advancing the rollback counter for each purchase fixed a backup with a ledger, but not an empty store with a
  second ticket.
- **Cost.** The first purchase after a restore waits for the catch-up and one more ordered entry.
- **Test.** `repeated_purchase_signs_no_draw_after_a_wipe` in `huddle-engine/tests/engine/purchases/faults.rs`.
