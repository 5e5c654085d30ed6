# Bug 1141: a vote to dissolve survived a leave and a quick return

- **Found by** a developer, a model, from reading the code.
- **Symptom.** A member votes, leaves and joins again before a checkpoint removes it from the roster. Its vote still counts.
- **Cause.** Votes of closed accounts were dropped only when a certificate was applied.
- **Fix.** In version 5, reopening an account drops its vote. Dropping it at the `Leave` would lose the vote of a member who votes and then leaves at once.
- **Test.** `vote_to_dissolve_ends_if_its_account_leaves_and_returns_within_one_block`.
