# Bug 202: a failed purchase executed after a restore

- **Found by** the storage tester, a model.
- **Symptom.** A backup held a purchase that was later superseded. After the restore both attempts were paid.
- **Cause.** Only the store recorded the failure, and a restored store signed whatever waited in it.
- **Fix.** Every failure advances the rollback counter, and a rolled-back store durably cancels its waiting requests of any kind.
- **Rejected.** Failing the waiting purchases when the log shows an unclaimed one covers `superseded`, but not `ticket_exhausted`
  followed by a new ticket.
- **Cost.** A request that had no nonce in the backup and never executed fails as `store_restored`, and needs a new id.
- **Tests.** `failed_purchase_does_not_execute_from_a_backup` and the seeded test in `huddle-engine/tests/engine/purchases/faults.rs`.
