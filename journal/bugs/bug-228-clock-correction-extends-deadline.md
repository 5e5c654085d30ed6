# Bug 228: a corrected clock extended a deadline

- **Found by** the stalls and history testers, both models.
- **Symptom.** The till's clock was set back by 5 minutes, and a purchase with a timeout of 5 s applied after 40 s.
- **Cause.** The group clock advances with blocks, so the idle time before a correction was lost.
- **Fix.** The voter orders one more event by its old clock, and then one by the new. That changes no ledger rule, so it protects
  existing stalls. A sole voter that starts behind its last block advances the group clock by an hour.
- **Rejected.** Refusing an event that is behind the last block misses a correction that is shorter than the idle time.
- **Limit.** A correction that short goes unnoticed if the till is not running at the time.
- **Test.** `purchase_lapses_although_the_clocks_of_the_staff_are_set_back` in `huddle-engine/tests/engine/purchases/deadlines.rs`.
