# Bug 415: an unsigned purchase never lapsed

- **Found by** the stalls, history, storage and proofs testers, all models.
- **Symptom.** A first purchase stayed pending after a restart or at a stall with no quorum, and any purchase on a backup from before a
  leave.
- **Causes.** A first visit was recognized only in the run that accepted the purchase, and only without a ledger. The phase `left`
  turned the radio off before the outbox was empty. Nothing lapsed during a sleep either.
- **Fix.** A first visit is one with no sign of another store, which needs no state of its own. A node reaches `left` only with no
  pending request, and purchases lapse with the radio off.
- **Tests.** `first_purchase_lapses_after_a_restart_during_sleep_and_without_a_quorum` and
  `purchase_gets_a_result_on_a_backup_from_before_a_leave` in `huddle-engine/tests/engine/purchases/faults.rs`.
