# Bug 2315: an unrelated statement hid a missing first group

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** A continuation's statement with another kitty's summed as final.
- **Cause.** The check for a missing generation ignored the lineage.
- **Fix.** It checks each lineage.
- **Test.** `statement_of_another_kitty_does_not_stand_in_for_the_first_group`.
- **Cost.** None.
