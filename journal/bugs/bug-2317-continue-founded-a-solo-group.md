# Bug 2317: a member's `continue` founded a group of one

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** It happened if a phone of the continuation was briefly away, or the node had just restarted.
- **Cause.** One reading of `needed_voter_count` stood for the wish to continue again.
- **Fix.** A continuation is continued only if `--group` is its id.
- **Test.** `continuation_without_a_quorum_is_not_continued_and_is_missed_if_its_store_is_damaged`.
- **Cost.** A script that continues twice must pass that id.
