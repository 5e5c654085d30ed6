# Bug 3162: a stall that closed without its founder counts as unclosed

- **Found by** [a reviewer of the site's harness](../review-of-the-site-harness.md), a model, by reading, and then seen in a run on eight shards with one killed.
- **Symptom.** A stall of four tills loses its founder's machine. The other three dissolve it. `merge` counts it under `groups with a quorum` as `unclosed`, and prints `{"Dissolved": 3}` for it. About one such stall is expected for each machine that the festival loses.
- **Cause.** A shard kept only the statement of a stall's founder, which alone can answer the challenge.
- **Fix.** A shard keeps the statement of every till, as an operator's `collect` does. The phase `Dissolved` still excuses no group, because it does not prove a closing certificate.
- **Test.** `stall_counts_as_closed_without_the_result_of_its_founder`.
