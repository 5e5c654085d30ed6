# Bug 2143: a clock that was set back extended a purchase's timeout

- **Found by** the stall tester, a model.
- **Symptom.** A purchase with a timeout of 20 s was paid after 40 s, with and without a ledger.
- **Cause.** The timeout was the absolute difference of two wall-clock readings.
- **Fix.** One `Expiry` with a monotonic deadline serves both kinds of customer. After a restart, a submission time in the future lapses.
- **Test.** `clock_that_is_set_back_does_not_extend_the_timeout` in `scenarios/purchases.rs` of the device simulation.
- **Cost.** A step back by less than the elapsed time, followed by a restart, still extends it by that step.
