# Bug 565: a stream ends when a full till gets space again

- **Found by** a tester of the fix of bug 274, a model.
- **Symptom.** `history --follow` exits with 1 on `group_unavailable`, which is marked as not retryable. Nothing is lost, and a new stream works.
- **Cause.** That fix stops the group in `maintain_stores` to reopen its store, and stopping ends every subscription.
- **Fix.** That fix is undone. A second attempt must replace the engine while it holds the group's lock.
- **Test.** `till_that_a_full_disk_halted_exports_exactly_its_confirmed_sales` failed in one of two runs, when a `status` met the stopped group.
