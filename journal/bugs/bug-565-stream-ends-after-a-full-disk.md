# Bug 565: a stream ended when a full till got space again

- **Found by** a tester of the first fix of bug 274, a model. It was in no release.
- **Symptom.** `history --follow` exited with 1 on `group_unavailable`, which is marked as not retryable. Nothing was lost.
- **Cause.** That fix stopped the group in `maintain_stores` to reopen its store, and stopping ends every subscription.
- **Fix.** The engine now replaces itself within one call, under the group's lock. The tester's script passes on real nodes.
- **Tests.** `till_that_discards_a_purchase_keeps_delegating_commits_and_passes_an_earlier_barrier`.
  `till_that_a_full_disk_halted_exports_exactly_its_confirmed_sales` had failed in one of two runs, when a `status` met the stopped group.
