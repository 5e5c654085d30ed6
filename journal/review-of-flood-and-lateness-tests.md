# Review of the tests that the fixes of floods and lateness changed

By a reviewer that wrote none of the changes, a model. It covers every existing test, oracle and simulation step that changed after 21ebb590.
The review was by reading. Only the two restored tests were run.

**Verdict: no change was found to hide a fault, and no limit of a scenario or a test was raised.** Four changes lost or overstated coverage, and each is corrected.

## Lost coverage

| Test | Loss | State |
| --- | --- | --- |
| `queued_airtime_delays_every_class_but_turns`, for `own_limit_delays_sync_only_during_a_flood` | The former test also required that a surge without a flooder does *not* delay `Sync`. No other test covered [bug 1750](bugs/bug-1750-stream-stops-after-a-surge.md). | Restored as `surge_of_messages_does_not_stop_the_stream_without_a_flooder`. With the former limit put back, that test fails and the replacement passes. |
| `a_group_gets_what_small_groups_leave_and_at_least_an_equal_part` | It ran at collision level 0, where large groups count once too. It passed when small groups were weighted like large ones. | It now also runs at level 1, and fails with that error. |
| The payout tests, through `TestGroup::export_sales_statement` | Every statement of a stall without a vendor identity now lists the founder's transfers. One from release 0.5.0 does not. | Restored by their author in `takings_model.rs`. |
| `generated_scenarios_replay_from_their_files_and_end_healed` | It requires that campaigns use every behavior. The generator used `request_flood` only in seeds 63, 127 and so on, which satisfied the test. But a campaign without `--family` gives all of those to stalls, so it never ran one. | The seeds are now 61, 125 and so on. No such campaign was run. |

By the constants of `transport_queue.rs`, a server among 80 members can still wait 1.2 s after a symbol of 7 ms while its acknowledgements are overdue. That was not measured.

## Changes that are as strict

| Change | Why |
| --- | --- |
| `save_statement_of` in the device simulation | The oracle is unchanged, and the two calls are those of the command line. The file counts as held only once the export has returned, so an export that recorded anything before a crash would still violate it. `export_alone_does_not_count_as_a_saved_statement` tests that directly. |
| `leave_group` in the device simulation | The leave of failover stalls was documented before. The oracle now checks that it takes effect, and keeps the earlier intent of a stall that has not started to leave. It reads that from the node's phase, so it does not check that the call starts the leave. |
| `voter_whose_leave_is_signed_is_not_voting_after_a_refused_rejoin` | A kitty's `Leave` now follows a probe, so the former steps no longer signed one before the outage. The new wait restores that, and 1 s of idle time precedes the leave. The assertions are the same. It was not run without the fix of bug 1061. |
| `members_of_a_full_group_keep_up_when_their_loss_triples` (bug 1591) | It keeps its limit and its seed, adds 39, and stays an expected failure. Its companion with 1 s more still runs only seed 1, which no longer shows the bug, so nothing bounds the lag on the seeds that fail. |
| `tests/bench/site.rs` | It only gains assertions, and its times are the same. The expectation that bug 3161 reversed had excused closed groups. |
| The site's `group_check.rs` | It now also counts a sampled payment that nobody reported. One that a party never reported lasts until that party stops for good, instead of until the end of the run. |
| `spent_takings_are_paid_once_although_members_have_paid_each_other` | It keeps the total that used to fail, and adds each payee's amount. |
| `leave_before_continuation`, and the tests of bugs 2760, 2837 and 2890 | They have the former cases, and most have more cases or assertions. |
| `rejected_payment_whose_copy_counts_is_reported_as_counted` | A `Leave` is no longer signed in a stall, so the former steps rejected no payment. A cancelled request now does. The assertions are the same. |
| `pending_payment_of_a_lost_store_is_provisional_until_it_is_ordered_or_dropped` | The restored member's view must now equal the sum that becomes final. The holder's view still lacks the new payment, which is the open part of bug 3223 and has an expected failure. |
| `transfers_are_listed_only_if_each_is_proven_once` | It still refuses repeated and forged records. The check of completeness moved to settlement, where `partial_list_gives_the_estimate` tests it. |
| The other tests of `other_groups.rs` | The overheard loads and the bounds are the same. |
| The simulator's CPU cost | The socket keeps its capacity, and reports a read horizon as the real transports do. |
| `dissolve_and_delete_group`, `check_attestation`, the collector's mock staff, the fixtures of `site/timing.rs` | They follow a changed interface. |
| `seeded-bugs/run` | It is unchanged, and each of its 29 patterns matches exactly once. |

## Passing tests of bugs that are partly open

The tests of bugs 426, 1593 and 1594 lost their expected-failure marks and kept their limits. What remains of those bugs has no expected failure.
The tests of 426 (35 of 40 s) and 1593 (2.6 of 3 s on one seed, and 4.0 s on another build) have so little margin that an unrelated change can fail them.
Bugs 3240 and 3241 are open without an expected failure.
