# Bug 1754: a customer's `Hello` waited 4 s at a busy stall

- **Found by** a trace of `busy_stall`.
- **Symptom.** Seven `Hello`s are unanswered, and the eighth follows 4.2 s later.
- **Cause.** Voters that had answered before they could vouch for a quorum stayed silent. Then the load rose, and all earlier attempts counted toward the backoff at once.
- **Fix.** A voter that can vouch answers again, and an interval at most doubles.
- **Test.** None is directed.
