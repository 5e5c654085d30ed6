# Bug 3440: a price code failed over after 1.5 s instead of 2 s

- **Found by** reading the code, after bug 1690 had stubbed this in two browser tests.
- **Symptom.** A standby that was asked for a price code opened a failover stall if the till paused for 1.5 s. The documents say 2 s, as for a customer.
- **Cause.** The check skipped the 450 ms in which a customer's own attempts go unanswered, and sent no probes in their place.
- **Fix.** It sends three more probes.
- **Decision.** A longer pause still fails over. Staff cannot tell it from a flat battery, a customer is waiting, the code is paid, and from the second code after the till's return the codes are the till's again. The price is a second stall to close. Another second would leave the second standby, measured at 3.9 s, no margin to the promised 5 s.
- **Test.** `standby_prices_an_order_at_a_failover_stall_only_while_the_till_is_silent_for_two_seconds` in the device simulation, and `price_code_of_a_standby_is_paid_also_if_the_till_is_paused` on real processes. No browser test has a stub: they replace a stall that has failed over. Tests of other matters keep their standby asleep while the till must answer.
- **Cost.** With a lost till, the first price code takes 0.45 s longer.
