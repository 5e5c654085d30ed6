# Bug 2834: the expenses of an unshared continuation did not follow into another generation

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ben continued alone, recorded an expense, and joined a group of generation 2. `continue` succeeded without entering it.
- **Cause.** `list_missing_copies` required equal generations.
- **Fix.** It copies the final entries of any earlier group that nobody else has joined.
- **Test.** `expenses_and_declines_of_an_unshared_continuation_follow_their_author`. Expected to fail: `shared_continuation_supersedes_an_unshared_one_of_a_later_generation`.
- **Open** if the unshared group has the higher generation: commands keep selecting it, so the shared one needs `--group`.
