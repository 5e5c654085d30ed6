# Bug 421: the group clock overflowed

- **Found by** the platform tester, a model.
- **Symptom.** After three resets of the till's clock to 1970, each corrected, purchases lapsed for good.
- **Cause.** A reset gave the till an offset, and its correction then looked like 57 years of idle time. The clock has 32 bits.
- **Fix.** In version 4 a block adds at most 8 days, and the voters' offsets absorb the rest. A voter that is over 7 days ahead has a
  block ordered before it answers a query, so the first purchase after a correction applies.
- **Rejected.** A limit just above the longest timeout. After an idle hour, a lost purchase would have a deadline ahead of the clock, and
  would become valid later.
- **Still open.** An older group's state hash includes its clock, so it keeps the overflow. `huddle stall reopen` replaces such a stall.
- **Tests.** `clock.rs` in huddle-ledger, and `purchases_apply_after_repeated_resets_of_the_clocks_of_the_staff`.
