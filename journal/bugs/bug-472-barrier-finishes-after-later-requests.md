# Bug 472: a request that awaits a barrier outlasts later requests

Found by the lead, a model: the script of bug 407 failed once in seven runs. On a device without a vote, a payment to an unknown key was still pending when a later refund was final. A developer, also a model, saw that in 13 of 60 runs, and in 9 of 30 with paused processes. The payment always failed as `unknown_account` afterwards, within 0.1 s, or 4 s with pauses.

**Cause.** There were three:

- The `Barrier` entry got its nonce one step later, after the requests that passed the waiting one.
- A step updated the outbox before the barriers, so the failure came one commit after the entries that were ordered with the barrier.
- If an installed checkpoint covered the `Barrier` of a node that was already fresh, `record_skipped_entries` ignored it, and the node signed another.

**Fix.** The entry is queued at once, a passed barrier updates the outbox in the same step, and a covered `Barrier` counts. The script then passed 120 of 120 runs, and 28 of 30 with pauses. In those two the failure came about 3 s later, which matches the time for which a node that was stalled refuses nothing. Later requests may still pass one that waits.

**Failed attempt.** With the first change alone, 10 of 90 runs failed.

**Test.** `unknown_payee_fails_on_a_device_without_a_vote_before_a_later_refund_is_final`, `barrier_that_an_installed_checkpoint_covers_is_not_repeated`.

**Cost.** None measured.
