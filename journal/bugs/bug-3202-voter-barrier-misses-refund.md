# Bug 3202: a voter's barrier missed the refund of its earlier purchase

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** A customer had become one of four voters. After a final refund, a barrier returned the old balance, and `wake` did not return the value to its ticket.
- **Cause.** The fix of 2914 stopped every voter from waiting for an answer to its visit, although three others can give one.
- **Fix.** A voter's barrier asks, and waits for that attempt, unless the others are fewer than a quorum. A barrier for the balance fails with `not_caught_up` while the store shows a refund to a top-up that the visit lacks.
- **Test.** `barrier_of_one_of_four_voters_fetches_the_refund_of_its_purchase`, on real processes.
- **Cost.** With one of four voters absent, such a device's barriers take 3 s. With fewer than four voters, that barrier for the balance keeps failing.
