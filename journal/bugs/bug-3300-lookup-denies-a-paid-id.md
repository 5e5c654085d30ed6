# Bug 3300: `lookup` answered `false` for a paid id after a restore or a wipe

- **Found by** the tester of clients' records, a model, on real processes.
- **Cause.** The route searched the entries that the store held, and ignored that it lacked others. The node's own callers use that search together with separate checks for missed entries.
- **Fix.** The route answers `false` only if the node is current, and would also list all that its key has submitted. Otherwise it fails with `not_caught_up`. At a visited stall it fails
  with `log_unavailable` if another device has held the key, because no stall lists a customer's purchases. The command line already had its own checks, and takes both errors as "not known".
- **First attempt.** It did not require a current node. Five of 4,000 seeds then still got `false`: the rollback counter of a member without a vote does not reveal each backup.
- **Cost.** After a restart, a restore or a join, an unused id gets no answer until the node has caught up.
- **Limit.** A node that runs out of range remains current, and cannot know what a second device of its key pays meanwhile. Nor can the device that created a key know that a later one
  has paid at a visited stall; repeating the id there does not pay again.
- **Not built.** A barrier, or a poll of the visited stall, before each `false` would close both cases. The command line looks an id up in every group of the node, so each `--id` would then
  wait up to 3 s and add entries to all of them, unless the route got a new parameter.
- **Test.** `member_out_of_range_denies_no_id_…` and `visitor_denies_no_id_…` show the limit, and are expected to fail. The device simulation's `finality` oracle looks up each applied id on every store that does not know it.
