# Review of the changed tests, and of the arguments that no fix exists

By a reviewing tester, a model, that wrote none of the changes. It read the history from 167e1a3 to a124aa3, and ran no test.

## Weaker tests

| Test | Change | Edit that restores it |
| --- | --- | --- |
| `audit/checker.py`, `is_in_log` | Ignores `refunded_amount` in every run, although only a stall's run has refunds. | Return false if `entry.get("refunded_amount") and not model.customers`. |
| `audit/checker.py`, `check_idempotency` | Omits all refunds, so one that nobody requested passes. | Omit them only if `model.customers`. |
| `requests_of_all_members_…`, `groups_share_the_channel_by_their_size` | The airtime limits rose from 20% to 72%, and from 70% to 78%. | The former limits run as expected failures of [bug 602](bugs/bug-602-weakened-tests.md), and need a fix of the scheduler. |

## Other changes

| Verdict | Tests |
| --- | --- |
| Stricter | The catch-up's `dishonest.rs`, `periods_agree_over_three_hops` (now in `relays.rs`), `a_member_that_hears_two_voters_…`, the churn test, the power-loss test, the store's `log.rs`, the campaign of 24 to 80 members, and the expected failures of 210, 229, 307, 316, 408, 510, 524 and 529 that now pass |
| As strict | The four browser files, `site.rs`, `network_changes.rs`, `adaptation.rs`, `renewal.rs`, `conflicts.rs`, `purchases.rs`, `lag.rs`, `newcomers_join_…`, `…_false_anchors_follows_the_group`, the signer's model check, and the audit's `__main__.py` and `proxy.py`. `frames_reveal_no_key_…` still inspects over 50 frames, now of two seeds. |
| Justified by a change of behavior | `eighty_voters_…` (23 blocks in version 4, still 21 in version 3; bug 405), the outsider's vote to dissolve (524), `a_voter_catches_up_into_an_epoch_…` (403), `last_copy.rs` (127), the Charge card (210), the refund of two tickets (227), the oracle of `balance_tally.rs` (316), and the unit test of the carry window |
| Justified, with the fix tested in the engine | Three expected failures of the ledger now assert the rule of version 3 (227, 405, 421). The test of 217 now uses the statement that a node exports. |

## Arguments that no fix exists

| Bug | Verdict |
| --- | --- |
| 103, 105: backups of a whole quorum | Refuted. It shows only that no automatic fix exists. A working fix was undone in de53b1c, because each group of 0.1.0 needed `confirm-upgrade`. |
| 103: an old device that keeps running | A cost, and no impossibility: without the exemption for `is_latest_device` the voter would ask. The case does need two devices of one key to run at once. |
| 103: a voter that was not cited yet | A cost too: an earlier version asked there. |
| 103: repeated signatures | No argument is given, and the random check counts only first signatures. |
| 102 | No case remains besides those of 103. |
| 217 | Refuted for two of three limits. A cheat can fill the first 1,024 payments with 0.01 each, although a file may have 256 MiB. The records that 0.3.0 stored lack only an index, which a scan can replace. The argument holds for records that the vendor cuts. Unlisted: a stall with two histories gets no exemption, even with the receipt. |
| 229 | Holds for an outage during the ordering. It does not cover a voter's own purchase, whose check of the quorum can be 0.4 s old. |
| 315 | Holds for the signatures of existing groups, short of a zero-knowledge proof. It does not rule out a voting key per group, which a new item could introduce without changing any existing log. |
| 316 | Holds for any rule on the files alone. |

## Known issues

Every number has a journal file, and every expected failure has a row. 452 has neither an expected failure nor a star.

These open cases have neither a row nor an expected failure: the limits of 217, the last two cases of 103 above, the price codes that 210 does not track, and the
clock jumps that 421 still allows in an older stall. Three passing tests keep a message that starts with `bug 210`, `bug 229` or `bug 510`.

## Second review: the changes after a124aa3

By another reviewing tester, a model, that wrote none of them. Its runs used a build of d011786. It read the Rust tests and did not run them.

### Weaker, and not restored

| Test | Verdict |
| --- | --- |
| `old_devices_of_two_members_that_have_both_moved_do_not_renew` | It passed, and is now an expected failure. 978fedd reopened this case of bug 103, which can reverse final payments, so that one member's return to an old device needs no `confirm-device` (bugs 104 and 460). That trades safety for availability. Only a change of the engine restores it. The README lists the case. |
| `group_forms_over_three_broadcast_hops` | It failed, and was changed instead of the system. Its seed takes 83.5 s, against 23.8 s in 0.3.0 and a limit of 45 s. The median of five lets two seeds exceed the limit; seeds 2 to 5 take 22 to 39 s. One seed was a poor test, but runs over the limit rose from 4 to 10 of 120 (bug 427), so a regression is not ruled out. The expected failure stops at seed 1, so no test bounds the tail. |

### Other changes

| Test | Verdict |
| --- | --- |
| "a price code that a deleted store paid" | Justified by bug 264, and every assertion remains. It lost the case in range, which "in range, the form names the order…" now restores. Both passed three of three runs. |
| Four `split_among_all_…` tests | Justified by bug 263, and as strict about who is charged. Three no longer require the first request to succeed: they require `ambiguous_participants`, and two then check the shares under a new id. The fourth has only another reason. Both reproductions of bug 225 pass. |
| The two code-page tests | Justified by bug 554, and stricter about wrong text, since the new test runs both commands. Most names that were read unaided must now be refused without `--encoding`. Files of 100 rows and `Ann;12,50 zł` are no longer tested; in a run, each was read correctly or refused. |
| `orders_that_resemble_subtotals_are_issued` | Justified. One sheet moved to the refused ones: its unlabeled row is the sum of all rows above it (bug 556). |
| The ledger's former expected failures of 227, 405 and 421 | Justified, since logs of version 3 must replay. They assert that version's exact result, and each bug's open case has an expected failure. |
| `lag.rs` | As strict. The precondition requires newly decided slots instead of synced events, which is closer to the case under test. |
| `updates.test.js` | As strict. One customer pays twice, because a second one is now rejected, which a new test checks. |
| `cheat.test.js` | As strict. Only the triggering payment may fail, and only as "no longer a member". The expulsion and the proof are still required. |
| `frames_from_before_a_pause_are_skipped` | As strict. Zero bytes now have the current wire version, so the payload changed. The count is still exactly 10. |
| `festival_settles_to_the_amounts_paid` | As strict. It removes a receipt that may no longer be replaced (bug 141). |
| Two tests of deleted stalls in huddle-node's `stalls.rs` | As strict, for the new rule that a deleted stall stays in the chain. |
| The two tests of 413 | Stricter: no longer expected failures. One gained a deposit, without which an idle sole voter signs no `Suspend`. |
| `scenario_7200394_converges`, the test of 441, `purchase_that_no_quorum_saw_…`, the test of wire versions, `audit/checker.py` | Stricter. The negotiation's random check keeps its assertions. |

The other new expected failures (103, 134, 210, 217, 249, 271, 421, 452, 532 and 554) are new cases, and replace no passing test.

### The reproduction of bug 412

The claim in [its journal](bugs/bug-412-refused-renewal-reported-as-running.md) holds: `ordering/restored_voters_report_each_other_missing` rejects a correct recovery. A store that
is one event behind its counter is repaired, so only one of two stores is lost, which a renewal must survive. With the script's workload, seven of eight runs recovered.
In each, both members held all 81 payments at their positions, and a new payment by each applied. The eighth reported the refusal.

The copy with three payments after the backup is stricter, since both voters must report the refusal. It passed four of four runs, and showed the original symptom in two of two on 167e1a3.

## Third review: the changes after cdc6b28

By a third reviewing tester, a model, that wrote none of them. It read the history up to 801b3b6, including tests that were added and then changed, and ran no test.

### Weaker

| Test | What it lost | Justification | Expected failure and README row |
| --- | --- | --- | --- |
| `a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_messages` | Seed 3 failed, and now runs with `min_voters = 40`, which prevents every suspension. Any seed whose control run suspends an honest voter gets that setting, so more false suspensions make the test easier. The check of the fault bound is new. | In part, and by no fix. 13 flooders of 39 do exceed the bound (bug 478), but the suspension of a present voter was unexplained. It has since been fixed, and the setting removed. | Both for the stall |
| `churn_keeps_its_rates_and_the_size_of_the_group` | It failed, and its limit of 12 members now ignores a leaver for 10 s. The mean leave takes about 6.4 s, so most no longer count. A limit of 8 s on that mean is new. | The test was wrong: random notices can overlap, and by the author's runs 4 of 16 seeds failed at cdc6b28 (bug 477). Slow leaves still fail it. | None is needed |
| `second_voter_waits_for_the_records_that_it_missed_while_asleep` (bug 142) | It had five voters, and now has two or three. With four or five, another test requires `voting` with a gap. | f1d2dd7 undid that part of the fix for bug 463. The other voters "normally" hold the records, which no test checks. | Neither |
| `spare_blob_yields_to_gossip` | On a busy channel the blob must take 1.67 s instead of 10 s. The two upper limits are new. | The fix of bug 120 gives backfill 12% instead of 1%, and records the cost. | Neither. The share is intended and documented. |
| `group_forms_over_three_broadcast_hops_within_the_limit_on_every_seed` | This expected failure for seeds 1 to 40 is deleted. Its passing successor has seeds 1 to 5. | The fix of bug 427, which was measured on 20 seeds. The old test stopped at seed 1. | Neither, for three hops |
| `covered_payment_applies_once_…`, now `covered_purchase_…` | Any transfer may be rejected as `draw_overlap` or `insufficient_funds`, even with no earlier rejection. The totals are still exact. | The fix of bug 558 was undone for transfers (bugs 567 and 568). `transfers_overlap_and_…` changed with it. | Both |
| `leaver_keeps_the_statement_of_an_empty_stall_…` | The case of a lost till no longer passes. | The fix of bug 288 was undone, because bug 293 was worse. | Both |
| `staff_without_a_vote_name_the_running_stall_…` | Replaced by its opposite. After a till is lost, `stall open` on staff without a vote does not name its stall. | That part of the fix of bug 285 was undone for bug 294. `stall reopen` names it. | Neither |

### Other changes

| Verdict | Tests |
| --- | --- |
| Stricter | `group_forms_over_three_broadcast_hops` (every seed instead of the median), `backfill_keeps_up_…` (passes with the same load and limit), `stall_chain.rs`, `store_files.rs`, the test of bug 307, and `audit/checker.py`, which has both edits of the first review |
| As strict | `retries.test.js`, `devices.js`, `partial_views.rs`, the catch-up's `dishonest.rs` and `network.rs`, the engine's `blocks.rs` and `roster.rs`, the node's `tickets.rs`, the settlement's `evidence/mod.rs`, the cheat `rewrite_history` and the fuzz target `answer`. No inline test changed. |
| As strict, for a new rule | `deleting_an_empty_stall_keeps_…` dissolves before it reopens (bug 287). `saved_receipt_is_kept_…` requires the old bytes in a copy instead of a refusal (bugs 141 and 560). The statement's test of bug 141 is unchanged. |
| Still an expected failure | `thirty_members_form_a_group_over_six_hops` has 24 seeds instead of 12. A new test requires 4 of 12 to form. |
| Earlier verdicts confirmed | `festival.test.js`, `tickets.test.js`, `harness.js`, `intruders.rs`, `recovery/sync.rs`, the link's `messages.rs`, and the ledger's `membership.rs` and `stalls.rs`. |

## Fourth review: the changes after e2637f9

By a reviewer, a model, that wrote none of them. It read the changes up to 5ca649b. Each restored test passed 20 of 20 runs on b4a4474, on a loaded machine without injected pauses.

### Weaker

All but the last come from [bug 604](bugs/bug-604-tests-reuse-released-ports.md).

| Test or helper | What it lost | Verdict |
| --- | --- | --- |
| `a_name_is_ambiguous_right_after_a_wake_…` | It discarded up to three runs that accepted a payment to the old namesake after 3 s. | Not justified: that is a wrong answer (bug 249), and a wake that is often slow would pass. Restored to one run. |
| `member_sleeps_is_paid_wakes_and_leaves` | The test of `sleep` itself repeated the command for up to 90 s. | Not justified: it would pass if every first `sleep` failed. Restored. |
| The 14 `is_tolerated_by_processes` | The attack had to arrive in one of three runs, instead of in the first. | Not justified: it reran a fault test, and could hide a run that serves no catch-up under a flood, or suspends no silent voter. Restored. |
| Other uses of `suspend_voter` and `suspendVoter`, and the last vote to dissolve | They tolerate a slow suspension, and the suspension of another running voter. | Justified as setup: the assertions after them remain. They no longer notice a false suspension (bug 478). |
| `expect_error` and `retryBarrierTimeouts` | They repeat a request whose barrier timed out. | Justified: no success is repeated, and the exact refusal is still required. They no longer notice a barrier that times out once without a cause. |
| `reads_tilted_and_inverted_photos_of_an_invite` | It repeats a failed scan that took 2 s. | Justified: it injects no fault, and wrong text or a quick failure still fails it. Only a bound on speed is lost. |
| The audit's `settle_without_staff` | It requires status 3 instead of 0. | Justified by bug 701. It requires the exact reason, and keeps its checks of the amounts. |

### Other changes

| Verdict | Tests |
| --- | --- |
| Stricter | `a_third_of_the_voters_cannot_stop_…` (no `min_voters`), the audit's `settle`, and the former expected failures of bugs 103, 296 and 480. The negotiation's model calls the engine's new rule. |
| As strict, for a new rule | `conflicts.rs` (a halted node sends exactly one frame), the two tests of a newer store (bug 475), `payment_on_a_restored_store_…` (bug 713), and the benchmark's `register_new_key` (bug 717) |
| As strict | `saved_statement_is_replaced_…` and `an_id_of_a_lost_store_…`, whose setup had a race, and the extracted helpers. No scenario changed. |
