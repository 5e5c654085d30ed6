# Bug 571: the statement dialog omitted the stalls before a deleted one

- **Found by** the clients tester, a model. The fixes of bugs 267 and 268 exposed it.
- **Symptom.** With A sold, B empty and deleted, and C closed, C's dialog offered neither A's statement nor the copy of B's that `delete` keeps.
- **Cause.** It followed the chain through running groups only.
- **Fix.** It reads the chain from the node's records, by the new route `GET …/previous-stalls`, and offers kept statements.
- **Test.** `partial-views.test.js`: "the statement dialog offers deleted stalls…".
- **Limit.** The list ends at a stall of which this device has no record.
