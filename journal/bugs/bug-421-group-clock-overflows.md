# Bug 421: the group clock overflowed

- **Found by** the platform tester, a model.
- **Symptom.** After three resets of the till's clock to 1970, each corrected, purchases lapsed for good.
- **Cause.** A reset gave the till an offset, and its correction then looked like 57 years of idle time. The clock has 32 bits.
- **Fix.** In version 4 a block adds at most 8 days, and the voters' offsets absorb the rest. A voter that is over 7 days ahead has a
  block ordered before it answers a query, so the first purchase after a correction applies.
- **Rejected.** A limit just above the longest timeout. After an idle hour, a lost purchase would have a deadline ahead of the clock, and
  would become valid later.
- **Older stalls.** Their state hash includes the clock, so the ledger keeps the overflow. A voter's node ignores a wall clock that falls below 2025, and after
  a restart continues an hour after the last block. Until the correction, records get that estimate as their time. A clock that has overflowed already, or does
  so by jumps decades ahead, needs `huddle stall reopen`. A node cannot tell such a jump from the correction of a clock that was behind, which must date later payments:
  `purchases_apply_after_repeated_jumps_of_the_clock_of_the_till_into_the_future` is expected to fail.
- **Tests.** `clock.rs` in huddle-ledger, and `purchases_apply_after_repeated_resets_of_the_clocks_of_the_staff`. For version 3, `older_stalls.rs` in huddle-engine.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `purchases_apply_after_repeated_jumps_of_the_clock_of_the_till_into_the_future`.
