# Bug 1474: the retry of a further order was paid too

- **Found by** the failover and payout tester, a model, on real processes. It occurred three times in the first five random runs.
- **Sequence.** A purchase with `--further-order` is signed, and the till is paused. The customer buys again with a new id and without that option. The till resumes.
- **Symptom.** Both were paid, at the same stall or with the second at its failover stall. The guide promises that at most one of the attempts is paid.
- **Cause.** The option exempted the purchase in both directions, so no later one counted as its second attempt.
- **Fix.** A plain purchase is a second attempt of an earlier further order too.
- **Test.** `second_attempt_of_a_further_order_is_not_paid`.
