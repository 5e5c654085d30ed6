# Review of the tests that version 5 changed

The test reviewer, a model, read every test that was changed or deleted from release 0.4.1 (`254cb2e`) to `bd0f27a`, and wrote none of them.
The rule: a test keeps its fault sequence, limits, timing, workload and seed, and only an outdated expectation is replaced, by one as strict.

Verdicts are **as strict**, **justified** (weaker, but justified) and **weaker**. "Restored" marks what the reviewer added back; each restored check passes.
Tests that only gained cases, and expected failures that now pass unchanged, are not listed.

## Behavior that 0.4.1 tested and 0.5.0 lacks

- Two old devices of three voters vouch unasked, also after a restart. In 0.4.1 they waited for `confirm-device`, and a model check found no second cut with truthful users.
  Now a truthful confirmation can be reversed if those devices run again ([bug 103](bugs/bug-103-old-device-vouches.md)).
- A backup without a ledger or counter withdraws its pending join or leave, and says so. It used to execute it.
- A snapshot grows with each named customer: 77,800 bytes for 3,000, against a limit of 60,000 before.
- `ambiguous_participants` no longer names the accounts that joined or left.
- In an older stall with a double draw and a payment between customers, every possible bearer is withheld, with exit status 3. The same files used to pay the honest payee.

## Renewal

| Tests | Verdict | Reason |
| --- | --- | --- |
| engine `devices.rs`, `lag.rs`, `last_copy.rs`: users confirm an unretired move | Justified | The threshold requires it. The faults and results are the same, and new tests pin who must confirm. |
| `two_of_three_voters_vouch_unasked_...`, and `cut_that_an_old_device_signed_earlier_...` (deleted) | Justified | The threshold is automatic at `2h - n > f`. The new invariant bounds only unconfirmed cuts, except with two voters. |
| Five tests of version-2 stores, their model origins and two mutations (deleted) | Justified | Archives never sign, which `fixture.rs` checks. |
| Four tests that compared bytes (deleted) | As strict | They illustrated bug 103, whose three cases now pass. |
| `model_check.rs` | As strict | Same budgets, more actions and a stronger property. |
| `negotiation_check.rs`: 24 steps per device, from 20 | Justified | The protocol has another phase, and paths only got longer. |
| The bench driver confirms a device whenever it is asked | Weaker, restored | It hid any new need for a user. `assert_convergence` of the recovery tests now requires no confirmation. Scenarios and the campaign only note one. |

## Submissions and membership

| Tests | Verdict | Reason |
| --- | --- | --- |
| `Failed` became `Rejected` or withdrawn, in engine, bench, CLI, wallet and Kotlin tests | As strict | Each names the exact state and reason. |
| `applied_purchase_that_is_repeated_...`, `repeated_purchase_waits_...` | Justified | A paid purchase may read as withdrawn before it reads `applied`. A withdrawal is not final. |
| `verdicts_and_tickets_agree_with_the_log_under_random_faults` | Justified | Same seeds. It exempts a withdrawn id that an earlier store received, and adds that no result changes. |
| `unknown_payee_...` waits 1 s; `barrier_that_an_installed_checkpoint_...` allows one entry | Justified | The `Void` must be ordered. |
| `expect_ambiguous_split` | Weaker, partly restored | It checks the state again. The message with the accounts no longer exists. |
| node `failed_ids.rs` | Weaker, restored | The unknown payee with a plain wipe was dropped: `rejected_id_keeps_its_result_after_a_wipe`. |
| `restored_membership.rs` (bugs 151 and 153) | Justified | The request is reported instead of executed, since executing it repeated cancelled leaves. |
| Four tests of the import marker (deleted); `partial_views.rs` (bug 717) | As strict | The marker is gone, and the CLI test checks the outcome. |
| `audit/`: voids and withdrawals; `check_second_attempts` | Justified | A withdrawn id still must not execute. The skipped overlaps were outside the check's stated promise. |
| Bench checker: P5 needs a vote; `join_withdrawn`; outdated attempts | Justified | A customer signs no event. Each exemption has a test that fails outside it. |
| `churn_keeps_its_rates_...` | Justified | The bounds on one run tested the driver's random draw. The mean has more seeds and a narrower bound. |

## Archives and ledger rules

| Tests | Verdict | Reason |
| --- | --- | --- |
| `departures.rs`, `till_faults.rs`, `roster.rs`, `payment_requests.rs` | As strict | Same faults on version 5. Two expectations were version 3's rules, and the deleted refusals were for older groups. |
| `fixture.rs`, CLI `upgrade`, node `tickets.rs`, the audit's `--old-binary` | Justified | Older groups do not continue. Their entries, files and amounts are still compared. |
| Expected failures of bugs 280, 406 and 425 | As strict | They pin each version's result. |
| `store_files.rs`: other masks | As strict | They give the same kinds of damage to version 5. |
| `stall_with_three_thousand_former_customers_has_a_small_snapshot` | Weaker, partly restored | The limit grew with the name fingerprints. A second test holds 60,000 bytes for unnamed customers. |
| Tests that pay a member from a ticket or from takings | Justified | Stalls forbid that, so they use a top-up or an issuing founder. `run_overlapping_payments` no longer covers a stall. |
| Price codes that were paid twice; 128 open requests | As strict | They expect the new rules exactly. |
| Two cases of a listed split repeated as a split among all (deleted) | Justified | Only release 0.2 signed a split among all that way. |

## Copies, deadlines and the device store

| Tests | Verdict | Reason |
| --- | --- | --- |
| `leaving.rs`, `last_copy.rs` | As strict | Same faults. The protection no longer expires, and the woken voter must also pay. |
| Expected failures of bugs 229, 275, 278 and 279 | Justified | Same faults and sweeps, with the device rule in place of a lapse. After the crash of 278 the till offers the refund, but does not make it unasked. |
| `late_sale_is_refunded_once_...`, new in version 5 | Justified | Its outage now starts after the refund is submitted, because a seller out of range no longer submits one (bug 931). |
| node `stalls.rs`, `stall_chain.rs` | As strict | A statement must name all earlier stalls. The expected failure of bug 288 became `lost_stall_needs_no_file`. |
| `ticket_file/tests.rs`: cases moved to `migration` and `device_store` | As strict | |
| `failed_write_of_either_file_costs_no_value` (deleted) | Weaker, restored | No test failed a draw's commit: `failed_commit_of_a_draw_costs_no_value`. |

## Settlement and order files

| Tests | Verdict | Reason |
| --- | --- | --- |
| Exit status 3, `--accept-stale`, `--lost-stall` or an added `dissolve` | As strict | The amounts are unchanged, except a blocked ticket's `reserved` value (bug 804). |
| `missing_statements.rs` | As strict | Each old case remains, as a refusal or a stale source. |
| Flow attribution and member payments (deleted); new amounts for accomplices and charge-backs | Justified | The code is gone. `double_draws.rs` checks conservation and who may bear a dispute. |
| Subtotal sheets in `control_totals.rs` | Weaker, restored | Ten sheets were dropped, two of them with subtotals. Orders that resemble totals now need control totals. |

## Seeded simulations

Two tests that passed in 0.4.1 fail on their seeds now, and the system was not fixed. The reviewer could not restore them.

| Tests | Verdict | Reason |
| --- | --- | --- |
| `backfill_keeps_up_with_sleeping_members_at_peak_load` | Weaker | Its seed changed from 1 to 2, and seed 1 is an expected failure of bug 120. Its author measured 5 of 8 seeds failing, and 4 in 0.4.1. |
| The campaign's scenario of 40 members | Weaker | Same seed and limit, but an expected failure of bug 426: 397 s against 90 s. Its author measured 3 of 10 seeds failing, and 1 in 0.4.1, so a regression is not excluded. |
| `latency_limits.rs` | Justified | `walk_up` may also miss its latency limit, as in 0.4.1. All 16 seeds now run, where the first miss ended the test. |
| `forged_source.rs` | As strict | Same limit, on 16 seeds. |

## Reproduction scripts

The reviewer read these and did not run them.

| Scripts | Verdict | Outdated expectation |
| --- | --- | --- |
| `ordering/large_renewal_exceeds_five_seconds`, `ordering/old_device_renewal_reverses_payment`, `ordering/old_device_takes_renewed_id`, `ordering/refused_renewal_reported_as_running`, `ordering/renewal_leaves_divergent_state`, `leads/old_phone_forks_after_renewal`, `storage/moved_voter_and_newcomer_deadlock` | Justified | A renewal without `confirm-device`. |
| `storage/failed_purchase_executes_after_restore`, `storage/restored_till_locks_ticket_value`, `stalls/purchase_never_lapses_after_restart` | As strict | An unsent purchase fails. It is withdrawn. |
| `clients/customer_refund_never_final`, `history/customer_refund_blocks_outbox` | As strict | A ticket pays a customer. They use a top-up. |
| `proofs/double_draw_charged_to_vendor`, `proofs/backdated_stall_diverts_takings`, `proofs/charge_back_defeats_dispute` | Justified | The same. The cheat's payment is refused, so only the crate's tests on version 4 reach the old attack. |
| `history/kill_during_purchase_loses_ticket_value`, `stalls/kill_during_purchase_loses_value`, `storage/crash_after_ticket_write_loses_value`, `leads/damaged_ticket_file_stops_node` | As strict | None: the trigger follows the draw to `device.redb`. Nobody has shown that the kill still precedes the group's commit. |
| `leads/release_0_1_0_backup_is_trusted`, `leads/upgraded_purchase_id_pays_twice`, `storage/purchase_from_old_release_pays_twice` | Justified | An older group continues. They were edited in place, so the reviewer saw only the new text and its author's account. |
| `leads/upgrade_load` | Not adapted | An older group continues. |
| `operator/stale_statement_reissue`, `proofs/blocked_ticket_blocks_replacement`, `festival/lost_customer_device` | Not adapted | `reissue` succeeds before the block. |
| `operator/unreported_second_stall` | Not outdated | It still fails: bug 803. |

## Oracles of the device simulation

Each oracle has a seeded bug. Four gaps are closed, and 1,000 seeds pass with them. With deliberately wrong conditions, the checks of
a result that is pending again, of a request without an entry and of the dissolution reported violations.

| Gap | Now |
| --- | --- |
| An intact store could forget a submission, or show a result as pending again. | `finality` reports it. |
| A join or leave without any entry was skipped, such as a founder's leave. Any withdrawal was exempt. | `membership` checks it, and exempts a withdrawal only after a store loss. |
| No check read `is_current`. | `convergence` does. |
| The timeout of the final dissolutions was ignored. | `convergence` reports it. |

These exemptions remain. The counts are from the same 1,000 seeds.

- A group counts as stopped on the product's own `too_few_intact_voters`, and is then exempt from convergence. Of 2,589 groups 319 stopped. Without a reused device,
  only 4 were within the oracle's loss limit, and their traces show losses that it does not count: an unfinished resume, a crashed retirement or a deletion.
- One reused device exempts every group of the run that shows `device_unconfirmed`.
- `settlement` skipped 260 of 2,307 collections for entries that no device showed, accepts any exit status 3, and exempts a stall that no collected device knew (bug 803).
- `tickets` checked only the upper bound for 841 of 1,770 customers.
- `late_sales` takes lateness from the product, so it cannot notice a late sale that is shown as timely. The engine's tests cover that.
- Three exemptions came after those counts, and are justified: an attempted retirement and `delete_last_copy` count as store losses, and a sale that is first seen after its refund is not served.
- `finality` compares the state and position, not the reason. `membership` accepts any rejected join.
