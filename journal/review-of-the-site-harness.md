# Review of the site harness's corrections

By a reviewer that did not write the change, a model. It covers bugs [2501](bugs/bug-2501-emulator-made-collisions.md),
[2503](bugs/bug-2503-placement-overloads-machines.md) and [2504](bugs/bug-2504-driver-forgot-slow-submissions.md).

**Verdict: real collisions still count, and no workload got easier.** The report had two gaps, which are fixed
([3160](bugs/bug-3160-rejected-payment-counted-as-finished.md), [3161](bugs/bug-3161-merge-excused-groups-with-a-quorum.md)).
One false alarm remains ([3162](bugs/bug-3162-stall-without-its-founder-counts-as-unclosed.md)).

## The workload, by reading

| Part | Finding |
| --- | --- |
| Plan, load, churn, cheats, `festival.toml` | Unchanged. |
| Radio | The contention and loss models are unchanged. Only a frame's time of entry differs. The reference model has its own random numbers and no receivers. |
| Placement | A channel's devices still go round-robin to eight machines. Four of those are now odd, and so may be stopped. |
| Submissions | Harder: a payment that falls due while its node starts is now submitted. |
| Latency | Harder: it now includes joining, sleeping and departed parties, and refused payments. |
| Changed tests | `site/timing.rs` and `tests/bench/site.rs` kept every assertion and time, and gained three assertions. |

The review found no false violation.

## Each test without its fix

| Reverted | Result |
| --- | --- |
| 2501: frames are dated when read | 35 of 40 frames collide, and `frames_that_wait_for_the_receive_thread_do_not_collide` fails. The test of real collisions passes either way. |
| 2503: the earlier `Placement::new` | `festival_has_one_emulator_per_machine_and_no_machine_far_above_the_mean_cost` fails, at the emulators. Its cost limit uses the placement's own constants, so it cannot validate them. |
| 2504: calls are abandoned after 10 s, and recorded only when acknowledged | `payments_that_are_acknowledged_after_the_submit_timeout_are_counted` fails. The other three parts of that fix (refusals, late submission, departed parties) have no test of their own. |
| 3161 | Both of its tests fail. |

## Size and faults

- **Eight shards, 37 nodes, one shard killed for good and one restarted:** no violation and no unfinished payment. Unsynced writes were not dropped, and no partition or empty disk was tried.
- **`merge` on the festival's plan,** with 249 synthetic results that hold no members: 476,000 latencies in 1.7 s and 414 MB. That excludes the statements and `huddle settle`. In this test every undisrupted payment was missing, and each counted as slow.
- **After the end,** a shard waits for `overtime_s`, one more poll of up to 35 s, and two audits of up to 90 s each.
  The wait after a notice of sleep has no timeout of its own, and relies on the node's 5 s.

## What a reader of the report must know

- Peak groups make 85% of the payments, so the overall p99 says little about kitties and stalls. Read the p99 by kind.
- One faulty machine disrupts about three whole channels, whose payments leave the undisrupted p99.
- The payments of a destroyed machine's own nodes are unknown. They show only as `scheduled` above `submitted`.
- A shard that first starts after `--start-at` is taken for one that lost its disk. Compare `restarted` with the faults that were injected.
- A group counts as closed if one member exports the closing statement. `final phases` shows the members that never saw it.
- A member whose audit fails, unless it is a till, counts as `Stopped`, like one that departed. It is no violation.
