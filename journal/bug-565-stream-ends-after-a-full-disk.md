# Bug 565: a stream ends when a full till gets space again (open)

- **Found by** a tester of the fix of bug 274, a model.
- **Symptom.** `history --follow` exits with 1 on `group_unavailable`, which is marked as not retryable. Nothing is lost, and a new stream works.
- **Cause.** That fix stops the group in `maintain_stores` to reopen its store, and stopping ends every subscription.
- **Fix.** None was tried, and it has no test. The fix of 274 stays, since a purchase that applies after its deadline is worse.
