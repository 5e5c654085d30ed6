# Bug 238: a member's second history replaced the founder's

- **Found by** the tester of the settlement fixes, a model.
- **Symptom.** A member who had been the only voter closed an old copy. `settle` dropped his debt of 40.00 and accused the founder.
- **Cause.** The fix of bug 316 left out any history that only the founder signed. An honest history is one whenever the founder is the last voter.
- **Fix.** That rule is undone, except for a history that the founder closed before anybody joined. It holds nobody's claim, and no
  other key can contradict it. Cost: a founder's later copy has the kitty withheld again.
- **Test.** `members_second_history_does_not_replace_the_founders`, `any_subset_of_a_kittys_files_lists_the_true_debts_or_none`.
