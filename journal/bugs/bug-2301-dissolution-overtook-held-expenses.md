# Bug 2301: a dissolution overtook the expenses that its sender held

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ann's `debts` counted four pending expenses of Ben. She dissolved without a quorum, and the closing statement had one: 40.00 instead of 160.00.
- **Cause.** Her `Dissolve` went into her first event, and the pool submits its runs only after the stall.
- **Fix.** In a kitty, a `Dissolve` is signed after a barrier, once the pool has no run of another account ([pending requests](../pending-requests.md)).
- **Test.** `dissolution_follows_the_pending_expenses_that_its_sender_holds`.
- **Cost.** One more ordering per dissolution. A host that dissolves without a quorum and goes home no longer closes the group.
