# Bug 2145: a clock step refunded a late sale at once

- **Found by** the tester of suspected causes, a model.
- **Symptom.** Staff had 15 s instead of five minutes.
- **Cause.** The delay ran on the wall clock.
- **Fix.** It runs on the monotonic clock, and the announced time follows a step.
- **Test.** `step_of_the_clock_neither_shortens_nor_extends_the_delay_of_a_refund` in `scenarios/late_sales.rs` of the device simulation.
- **Cost.** After a restart the wall clock gives the rest, but at least a minute. `late-sales.test.js` can no longer skip the delay, so it waits for that minute after a restart.
