# Bug 1215: a restored store reads `left` while the join of a lost store applies (open)

- **Found by** the device simulation, with seed 1220660. Whether a release has it is not checked.
- **Sequence.** A former member restores a backup from before its leave, joins again and saves another backup. Its group of three lacks a voter, and so orders
  nothing. The member restores the second backup, and the voter returns.
- **Symptom.** The device goes from `joining` through `leaving` to `left`, while the group applies a `Join` of its key and makes it a voter. Another voter
  that leaves then stays in `leaving` for at least three minutes, as in bug 405.
- **Probable cause,** from the trace alone. The earlier `Leave` counts as later than the backup's join, and ends it. The attestation covers only ordered entries,
  and not the lost store's `Join`, which the voters still held.
- **Test.** `group_converges_after_it_orders_the_join_of_a_lost_store` replays the seed, and is expected to fail. There is no directed test.
