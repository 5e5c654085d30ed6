# Bug 3862 (open): a restored voter stays in `catching_up` after every other store is lost

- **Found by** the device simulation, on seed 550005142.
- **Symptom.** The founder of a kitty of four shows `CatchingUp` and `store_unverified` until the run ends, 180 s after the last fault. The `convergence` oracle fails.
- **Sequence.** All four stores are lost or restored within 10 s. The three other members stay in `Joining`, without a ledger.
- **Cause.** Untraced beyond the sequence. No intact store remains. The oracle accepts a stopped group once a device says so, for example with
  [`too_few_intact_voters`](../../docs/protocol/recovery.md), and none does.
- **Tried.** No fix, because the protocol was frozen.
- **Test.** `restored_voter_leaves_catching_up_after_every_other_store_is_lost` in `tests/seeds.rs` of the device simulation runs the seed, and is expected to fail.

| Time, in s | Event |
| --- | --- |
| 5.7 | Member 0 saves a backup. The voter ids of members 3 and 1 are replaced later. |
| 45.2 | Member 1 replaces its device, keeping only its key. |
| 47.7 | Member 0 restores the backup. |
| 50.8 | Member 3 is wiped. |
| 54.3 | Member 2 is wiped. |
| 65.4 | All four run, and members 1 to 3 have asked to join with old invites. No status changes afterwards. |
