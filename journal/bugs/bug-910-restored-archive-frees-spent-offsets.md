# Bug 910: a restored archive freed ticket value that was spent

- **Found by** the purchase tester, a model, with random faults on real processes across the upgrade from 0.4.1.
- **Symptom.** A customer restored a backup of a stall that is now an archive. The ticket regained what it had paid there since the backup. The next purchase
  signed those offsets again, so the honest ticket was blocked as drawn twice, and `settle` disputed the vendor's takings.
- **Cause.** A store frees the draws that the ticket records and it lacks, because only a crash can have kept them out. The comparison with the rollback counter
  disables that after a restore, and an archive skips the comparison.
- **Fix.** An archive frees no draw. Value still returns by its ledger, which holds for any prefix.
- **Rejected.** Reading the counters of every older release, to free a draw that a crash interrupted just before the upgrade. That value is leftover at settlement.
- **Test.** `restored_archive_frees_no_spent_ticket_value`, on a fixture that 0.4.1 wrote.
