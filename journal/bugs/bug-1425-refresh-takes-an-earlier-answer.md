# Bug 1425: a refresh took the answer to the previous one

- **Found by** two browser tests of refunds, in CI.
- **Symptom.** After `history`, a refund and `wake` in quick succession, the customer lacked the refund until its next refresh: 6 of 12 rounds on real processes.
- **Cause.** A share does not name its query, and the till answers each retry.
- **Fix.** For 400 ms after an answer, the customer ignores shares about the same subject. None of 12 rounds missed the refund, and that `wake` took about 500 ms instead of 330.
  A duplicate that is later still has the old effect. A nonce in the query would end that, but changes the wire format.
- **Test.** `refresh_ignores_a_duplicate_of_the_previous_answer`.
