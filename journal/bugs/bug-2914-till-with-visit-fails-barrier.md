# Bug 2914: a till that once paid its own stall never passed a barrier

- **Found by** the tester of the fixes to retries, a model, on real processes.
- **Symptom.** A customer joined as staff and became the sole till. `wake` exited with 4, and reads waited 3 s.
- **Cause.** A barrier required a quorum's answer to the visit, and a voter does not answer itself.
- **Fix.** A voter reads the refunds of its visit from its store, and waits for no answer.
- **Test.** `till_that_once_paid_its_own_stall_is_current_and_shows_the_refund`, on real processes.
- **Cost.** As in release 0.5.0, refunded value returns to the tickets only with a receipt from other voters. Until then the balance is not current if a top-up paid the refunded sale.
