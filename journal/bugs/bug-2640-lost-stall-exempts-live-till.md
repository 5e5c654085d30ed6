# Bug 2640: `--lost-stall` exempted a live till from the challenge

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** After an upgrade or a move, the till sold 30.00 at a new stall. The final batch paid that to the ticket, with no answer from the vendor.
- **Cause.** The decision is also the remedy for a stall that merely cannot dissolve, and it exempted the founder for good.
- **Fix.** A recorded decision exempts no device. The option exempts the till only in the command that needs its answer, which prints and records that as a lost device. It never exempts a till that has exported its own archive.
- **Test.** `stall_that_was_declared_lost_before_the_challenge_does_not_exempt_its_till`, `till_and_staff_of_an_archive_must_answer`.
- **Cost.** An operator who passes the option with `--challenge` for a live, unheard till still misses that till's later stalls.
