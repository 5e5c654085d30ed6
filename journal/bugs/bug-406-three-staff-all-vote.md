# Bug 406: three staff devices all voted

- **Found by** the stalls tester, a model.
- **Symptom.** After one of four staff left, or a lost device was replaced, any one phone stopped the stall.
- **Cause.** Only nodes applied the rule of one voter, only while the roster had one, and they counted lost devices.
- **Fix.** In version 4 the planner gives a vendor's stall one voter or at least `min_voters`. Requests expire after 5 s, or lost devices
  would fill the roster later. The ledger lists the expired ones, so their devices ask again only after another `Resume`.
- **Cost.** With four staff accounts and fewer devices, a device shows `resuming` for 5 s when it joins.
- **Failed attempt.** A field in the version-4 extension changed the state hash of every new group. It is a separate extension.
- **Still open.** An older stall's roster cannot shrink below `min_voters` except by leaves.
- **Tests.** `stall.rs` in huddle-engine, and `stalls.rs` in huddle-ledger.

## An absent till lost the vote for good

- **Found by** a tester of the fix, a model, in 3 of 3 runs.
- **Symptom.** If the till slept while one of four staff left, another staff device voted alone from then on, and the stall stopped with it.
- **Cause.** The planner never replaces a sole voter whose account is open, and fewer than four staff do not ask.
- **Fix.** The till asks with a `Resume`, and the voter answers with the new item `YieldVote`. The item leaves no state in a snapshot, and no
  earlier journal holds it. It is sent only if both devices are upgraded: a staff device and a customer on 0.3.0 followed the change on real processes.
- **Rejected.** Postponing the leave until the till returns would keep a leaver for good if the till is lost.
- **Cost.** A till that left and joins again as staff takes the sole vote back too.
- **Tests.** `till_regains_the_sole_vote_after_an_absence_during_a_leave` and `sole_vote_returns_to_the_till_only_if_the_till_asks_and_the_voter_yields`.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `stall_returns_to_one_voter_after_a_leave_from_version_4_on`.
