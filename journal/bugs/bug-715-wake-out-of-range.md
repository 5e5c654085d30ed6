# Bug 715: out of range, `wake` printed "Awake and caught up"

- **Found by** the clients tester, a model. The node had missed a payment of 5.00, and the status was 0.
- **Cause.** The command checked only the phase, which a running node keeps out of range.
- **Fix.** Unless the node was asleep, and so proves itself current anyway, the command waits for a barrier. At its timeout it exits with 4.
- **Test.** `wake_of_a_running_node_succeeds_only_with_a_quorum`.
- **Cost.** One round of ordering for a `wake` of a node that is awake.
- **Limit.** `is_current` stays true on a running node out of range, so its reads give no notice.

## Follow-up

Found by the tester of the client fixes, a model, before the release.

- **Regression.** If ordering took over 3 s, `wake` exited with 4 although payments became final. Each retry started a new barrier, which timed out too.
- **Fix.** The retries pass the new query parameter `wait_ms`, which extends a barrier's timeout to 20 s.
- **Test.** `wake_succeeds_if_a_round_trip_exceeds_the_default_barrier_timeout`.
- **Cost.** A running node of 0.4.0 refuses that parameter, so there this release's `wake` fails with an error after 3 s without a quorum.
