# Bug 414: a stopped till left a purchase pending

- **Found by** the storage, leads and wallet testers, all models.
- **Symptom.** A purchase at a restored, expelled or lost till stayed pending, with its amount off the ticket.
- **Causes.** A restored till's announcements counted as presence. An expelled sole till turned its radio off before it had closed the
  stall.
- **Fix.** Only gossip of a group that is making blocks replaces a clock query. An expelled voter keeps running while no other voter is
  left to close the group.
- **Failed attempt.** Ignoring messages was not enough: a restored till still sends gossip frames.
- **Limit.** A draw that was sent to a till which is then lost stays held until settlement, because that till may have applied it.
- **Tests.** `no_draw_is_signed_for_a_till_that_has_stopped_after_a_restore` and `expelled_sole_till_closes_its_stall` in
  `huddle-engine/tests/engine/purchases/deadlines.rs`.
- **Wallet.** Home and the purchase card say that the value is held (`updates.test.js`).
