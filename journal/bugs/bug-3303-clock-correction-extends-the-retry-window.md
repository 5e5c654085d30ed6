# Bug 3303: a clock correction extended the retry window

- **Found by** the tester of the clients' record, a model, on real processes. No release had it.
- **Symptom.** A customer's clock was set back by an hour after it had left a purchase. Eleven minutes later a new order of that amount was refused as `already_paid`.
- **Cause.** A purchase was recent if either clock said so, and the wall clock gave a submission in the future an age of zero.
- **Fix.** Each record has a monotonic deadline, which a start derives once from the wall clock.
- **Test.** `step_of_the_clock_neither_extends_nor_ends_the_retry_window`.
- **Cost.** A start with the clock behind a left purchase opens its window for ten more minutes, because its age is unknown.
