# Bug 3428: the simulation takes a late sale for a timely one

- **Found by** the device simulation's check of late marks by true time, in seed 510059504. It was the only such failure in 11,000 seeds.
- **Symptom.** A staff device without a vote shows a price code. The customer submits its purchase with a timeout of 5 s, is killed 0.2 s later, and restarts after 1.1 s. The sale is final
  1.8 s after the submission, and the seller marks it as late and due for an automatic refund.
- **Cause.** The oracle was wrong. Each start in the simulation draws a new wall clock, up to 4 s from the last, and a restarted customer has only that clock for the rest of its timeout.
  It signed an earlier deadline than the oracle assumed. Seed 540004407 showed a second error: the oracle took a sale for shown once the seller's log length covered it, although it
  arrived by backfill after its deadline. Seed 540046181 showed a third: a call that stored the purchase and then crashed did not start the oracle's timeout, so a repetition did.
- **Fix.** The oracle moves the deadline of an unsigned purchase by that step, in either direction, counts from the call that stored it, and reads the sale itself. It thus also checks that a sale which backfill brings late is marked.
- **Test.** With only that change, seed 510059504 passes at `9cee47c3`, and the seeds of bugs 3427 and 3660 still fail without their fixes.
