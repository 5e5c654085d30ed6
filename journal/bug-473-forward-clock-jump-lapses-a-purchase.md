# Bug 473: a forward jump of the till's clock makes a purchase lapse (open)

A model noted it as a lead, and a developer, also a model, reproduced it. A customer bought, the sole till's clock was set forward by 5 minutes to a year, and the customer bought again within 1 s. That purchase was rejected as `lapsed` in 6 of 6 runs, and the next one applied. None lapsed in 22 runs with 6 s between the purchases, a jump of 30 s, or a clock that was set back.

**Cause.** The customer derives the deadline from a reading of the group clock that precedes the jump. The ledger cannot distinguish a forward jump from idle time, so the till's next event passes that deadline.

**Why it is open.** No fix was tried. If the till applied the jump later, the purchases in flight then would lapse instead. A fix needs an event that marks a correction, which changes the ledger's rules, or a second signed attempt under one id.

**Test.** `purchase_applies_immediately_after_the_clock_of_the_till_is_set_forward`, which is expected to fail.
