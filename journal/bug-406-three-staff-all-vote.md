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

## Still open

A tester of the fix, a model, found in 3 of 3 runs that a till which sleeps while one of four staff leaves never gets the vote back. Another staff device then votes alone, and
the stall stops with it. `restrict_stall_change` should return the vote to the founder. This has no test yet.
