# Bug 2305: a decline was lost to a pending dissolution or leave

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** After the revival, Cat saw as final a share that Ben had declined in the continuation.
- **Cause.** The decline was repeated only once the old group could order, and the pending entry executed first.
- **Fix.** It is signed in the old group at once, also behind a `Leave`, and a `Dissolve` waits for it ([links between groups](../links-between-groups.md)).
- **Test.** `decline_reaches_the_earlier_group_past_a_pending_dissolution_or_leave`.
- **Cost.** See the decision.
