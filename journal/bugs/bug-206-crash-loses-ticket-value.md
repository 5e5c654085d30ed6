# Bug 206: a kill or a full disk during a purchase took its amount off the ticket

- **Found by** the storage, stalls and history testers, all models.
- **Symptom.** Nothing was paid, and a ticket of 50.00 showed 20.00.
- **Cause.** The ticket file is synced before the outbox, and nothing released a range that no entry held.
- **Fix.** The store tracks how far each ticket's draws may have left the device. An intact store frees the offsets beyond that. Any
  other unknown draw is voided in the order. [unknown-draws.md](../unknown-draws.md) has the options.
- **Tests.** The three tests whose names start with `draw_that_a`, and the seeded test, in
  `huddle-engine/tests/engine/purchases/faults.rs`.
