# Bug 255: `reissue` through a symbolic link issued a remainder twice

- **Found by** the operator tester, a model.
- **Symptom.** With `--tickets link.csv` the link's target got no row, so a second `reissue` on the target succeeded.
- **Cause.** The atomic rename replaced the link. Every `--output` did the same.
- **Fix.** `OutputFile` resolves a link to a regular file first.
- **Test.** `reissue_through_a_symbolic_link_updates_its_target`.
