# Bug 501: descending history skipped a gap

- **Found by** the clients tester, a model.
- **Symptom.** After a catch-up, `history` showed 5 of 1,506 entries with status 0.
- **Cause.** The store clamped a descending cursor to the start of the gap. The command line and the wallet also took a short page
  for the last.
- **Fix.** One function bounds every page by the next gap, and fails if the page starts in one. Both clients read on after a short
  page. A page says whether it is current.
- **Tests.** `descending_history_fails_at_a_gap` and `reads_skip_nothing_and_survive_restarts_at_random_moments_of_catch_ups`.
