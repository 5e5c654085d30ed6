# Bug 3162: a stall that closed without its founder counts as unclosed (open)

- **Found by** [a reviewer of the site's harness](../review-of-the-site-harness.md), a model, by reading, and then seen in a run on eight shards with one killed.
- **Symptom.** A stall of four tills loses its founder's machine. The other three dissolve it. `merge` counts it under `groups with a quorum` as `unclosed`, and prints `{"Dissolved": 3}` for it. About one such stall is expected for each machine that the festival loses.
- **Cause.** A shard keeps only the statement of a stall's founder, which alone can answer the challenge.
- **Not fixed.** The phase `Dissolved` does not prove a closing certificate, so `merge` must not excuse the group by it. Keeping the other tills' statements changes the input of settlement, and there was no time to rehearse that before the full run. The error counts against the product.
- **Test.** None.
