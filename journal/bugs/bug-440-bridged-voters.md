# Bug 440: voters that only a customer connects stall

**Found by** the core tester, a model.

**How it showed.** Two pairs of staff both heard one customer, and a refund stayed pending for 70 s.

**Cause.** The far pair never heard of the payload. The customer held it, but stopped sending summaries after two, and its sync requests wake nobody. The first
guess, that it did not serve unordered events, was wrong.

**Fix.** A waiting non-voter sends a summary with each strict probe.

**Test.** `voters_that_hear_each_other_only_through_a_customer_keep_ordering`: ten payments on each of 16 seeds.

**Cost.** One more frame per four probes. A payment across such a bridge still takes 5 to 30 s.
