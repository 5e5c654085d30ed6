# Bug 435: a join during a leave was dropped

- **Found by** the clients tester, a model.
- **Symptom.** In the phase `leaving`, `join` succeeded and did nothing, and `buy` was refused for good.
- **Cause.** `rejoin` acted only in the phase `left`.
- **Fix.** The join is stored. It cancels an unsigned `Leave`. After a signed one, it and later requests get no nonce until that has executed.
- **Limit.** A member that would become a customer gets the retryable `leave_pending`, because it must first hand over its history.
- **Tests.** `purchases/rejoining.rs` in huddle-engine.
