# Bug 715: out of range, `wake` printed "Awake and caught up"

- **Found by** the clients tester, a model. The node had missed a payment of 5.00, and the status was 0.
- **Cause.** The command checked only the phase, which a running node keeps out of range.
- **Fix.** Unless the node was asleep, and so proves itself current anyway, the command waits for a barrier. At its timeout it exits with 4.
- **Test.** `wake_of_a_running_node_succeeds_only_with_a_quorum`.
- **Cost.** One round of ordering for a `wake` of a node that is awake.
- **Limit.** `is_current` stays true on a running node out of range, so its reads give no notice.
