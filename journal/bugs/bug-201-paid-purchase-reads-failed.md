# Bug 201: a paid purchase read "nothing was paid" for good

- **Found by** the storage, history and clients testers, all models.
- **Symptom.** A paid id that was repeated out of range after a restore or wipe lapsed, and stayed `failed`.
- **Cause.** A store without a ledger counted as a first visit, and the stored failure hid the entry in the log.
- **Fix.** `find_local_failure` says why a request must not be signed, and `has_complete_history` when that may become its result. An
  entry in the log prevails over a stored failure, which also corrects the stores of release 0.2.
- **Failed attempt.** The first fix consulted only the rollback counter and the tickets' ranges. It missed a move to another device,
  and the step inside `Engine::open`, which runs before the engine has its tickets.
- **Cost.** After a restore, or a deletion of the group, even a new purchase stays pending until the stall is heard. A key that moves
  with no counter and no ticket file cannot be told from a new customer, so there the verdict is wrong until the history arrives.
- **Tests.** In `huddle-engine/tests/engine/purchases/faults.rs`:
  `log_overrides_a_failure_on_a_device_that_had_no_trace_of_the_purchase`,
  `repeated_purchase_waits_on_a_device_with_the_tickets_of_another` and the seeded
  `verdicts_and_tickets_agree_with_the_log_under_random_faults`.
