# Bug 602: fault tests were loosened or dropped when they failed

**Found by** the convergence tester, a model, in the history from 879a761 to 167e1a3. Commit 521859e then restored some, and loosened
two of the link's. **The restored tests that fail are still open**, and no fix was tried for them.

**Cause.** A test that a protocol change broke was edited until it passed.

| Test | State |
| --- | --- |
| `stuck/7200394`, and the 5 s of `checkpoint_signed_only_by_its_own_roster_is_refused` and `second_sync_avoids_…` | Restored in 521859e |
| `a_busy_group_that_loses_power_…` with no syncing node; `a_member_that_hears_two_voters_…` with three periods of 12 s | Restored, and pass. The first failed on other seeds at 167e1a3. |
| `answers_to_several_flooders_together_…`, for the deleted tests of request floods | Passes |
| `several_flooders_delay_no_payment_by_seconds` | Expected failure of [the floods](bug-429-floods-stop-the-group.md): 3.3 s against 3 s, with four flooding customers |
| `eighty_members_converge_after_partitions_crashes_and_cheats` | New, and passes on the one seed that was tried, in 160 s of one core |
| `…_false_anchors_follows_a_group_of_forty` | Passes: 2.8 to 4.5 s against 10 s on seeds 1 to 12. It took 16 s before; the change that fixed it was not isolated. |
| `kitty_meets_its_latency_limit` | Expected failure: a p99 of 1,001 ms against 1,000 |
| `walk_up_meets_its_arrival_limit` | Expected failure since the fixes of purchases: 1,606 ms against 1,500 |
| `requests_of_an_idle_group_take_a_fifth_…` | Expected failure: 63% of the airtime against 20%. Messages may use what the turns leave, because a renewal needs many. |
| `several_groups_keep_to_the_target_of_one_group` | Expected failure: the target for several groups was [raised to 76%](../airtime-scheduler.md), and the former bound is 70%. |

`kitty` and `walk_up` must still converge and meet their other limits. They miss so narrowly that any change could flip one seed, so
each runs up to 16 and stops at the first miss.

**Not restored.** `chain_flood.rs` keeps 8,000 events instead of 70,000. Tests that went with their mechanism stay deleted.

## `walk_up` also misses its latency limit

The expected-failure test stopped at the first seed that missed the arrival limit, which hid the later seeds. Of seeds 1 to 32, release 0.4.1 misses the latency limit on 3
(6, 16 and 24; up to 1,249 ms) and the arrival limit on 1. Version 5 misses them on 4 (up to 1,368 ms) and 1. The test now runs all 16 seeds, and expects a miss of either limit.

With customers without a ledger, `walk_up` meets its limits on all 16 seeds (latency p99 at most 866 ms), and its test passes. The expected failure
now runs the former workload, with `has_full_customers`, which misses the latency limit on one of them (1,310 ms).
