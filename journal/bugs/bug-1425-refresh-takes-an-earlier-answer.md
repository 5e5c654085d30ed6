# Bug 1425: a refresh took the answer to the previous one

- **Found by** two browser tests of refunds, in CI.
- **Symptom.** After `history`, a refund and `wake` in quick succession, the customer lacked the refund until its next refresh: 6 of 12 rounds on real processes.
- **Cause.** A share does not name its query, and the till answers each retry.
- **First fix.** For 400 ms after an answer, the customer ignored shares about the same subject. A later duplicate still had the old effect, and so did the answer to a refresh that was still running.
- **Fix.** A poll for an answer that can change has a nonce, and the voter seals an echo of it into the same share. Each wake renews the nonce. The timer is gone.
  That costs 4 bytes per poll and 13 per answer. A purchase's own frames are unchanged, because its first result is final.
- **Not chosen.** Sealing the answer under the nonce saves the echo, but a share about a sale is also its receipt, which must open under the sale's id.
- **Tests.** `refresh_ignores_a_duplicate_of_the_previous_answer` and `refresh_ignores_answers_that_were_read_before_it_started`.
