# Review of the tests that changed with the fixes to pending entries and payouts

A reviewer, a model, who wrote none of the changes, compared each changed test, oracle and scenario file in `da87f10c..1f759547` with its versions at `da87f10c` and `07d463de`.
The review was by reading; no test was run. No CI script or seeded bug changed. At `1f759547`, no new `should_panic` is on a test that passed at `07d463de`.

| Test | Verdict | Reason |
| --- | --- | --- |
| `four_tills_carry_the_purchases_of_a_few_busy_customers` | Weaker, repaired | It let 4 of 16 seeds exceed 2 s. `dda08b6e` restored its seeds and limit. |
| Expected failure of 1175 | As strict | The same limit on more seeds. A p99 of 4 s fails for real. |
| `several_flooders_delay_no_payment_by_seconds` | Weaker, repaired | It lost its mark through a new workload, although the old one still failed. Both workloads now have a test. |
| `thirty_members_form_a_group_over_six_hops` | Repaired; needs a run | Its limit had moved to 120 s to keep it failing. It now requires 180 s of 24 seeds, but its author later measured three misses. |
| Expected failure of 490 | Weaker, repaired | It stopped checking for violations at the first slow seed. |
| `joiners_do_not_collapse_a_slow_shared_channel` | Stricter | Its replacements keep 60 s on 64 seeds, and all must converge in 180 s. |
| `hub_notifies_idle_voters_of_a_payment`, `newcomers_catch_up_among_forgers...`, `many_customers.rs` | As strict | Only moved or extracted code. |
| Tests of 491, 1171, 2834 and 3223 | Stricter | They lost their marks, with the same limits. |
| Expected failure of 3240 | Stricter | A slow median fails for real, up to the first seed that shows the bug. |
| `members_whose_loss_triples_recover_without_a_sync` | Stricter | 4 s instead of 5, and ten further seeds. |
| Four scenario files; `batches_of_datagrams...` | Stricter; as strict | Lower limits. The test overrides one with its former value. |
| `site.rs` | As strict | A message has a further detail. |
| `takings_model.rs`, `check_final_batch` | **Weaker, open** | Without the transfer list, the upper bounds exclude reserved value. After the later batch nothing bounds what stays unpaid, so a reserve that is never paid passes. |
| `takings_model.rs`, two stalls | **Slightly weaker, open** | Odd seeds now swap a founder and skip account 2. Each seed should run both variants. |
| `tally.rs` | Stricter | The model derives the holds. |
| `settlement_files.rs` | Stricter | It checks exit status 0 again. |
| Ledger's expected failure of 2146 | Removed, repaired | A case is still open, and `810d1b5b` restored the test. |
| `roles.rs` | Weaker, repaired | It had lost `stall price` on a former customer. |
| `vendors.rs`; three tests in the node's `customers.rs` | Accepted | The standby sleeps during the setup, where a pause of the till rightly fails over. The tests of 3440 have the removed checks. |
| `standby.rs` | As strict | It has the exact delay after the fix of 3440. |
| Unit tests in `silence.rs`, `relay.rs` and `pending_pool.rs` | As strict | New signatures. |
| `devices.rs`, `gaps.rs` | Stricter | Further cases and assertions. |
| `orders.rs`, tests of 2851 | Stricter | Three kinds of id, the first result and the link. |
| Expected failure of 2629 | As strict | The same seeds and condition. |
| `pending_payment_of_a_lost_store...` | As strict | Its former value was bug 3223. |
| `till_of_two_failover_stalls_invites_the_staff_to_both` | Replaced | It ran one seed, which later changes could redraw. It is now a directed scenario. |
| Required counts in `seeds.rs` | Stricter | Five more, and a subset in place of one. |
| Oracle `convergence` | Stricter, after repairs | Two exemptions had widened, for copies on customers or leavers and for plain deletions. `cb091cc1` narrowed both. |
| Oracle `receipts` | **One exemption is wider** | It now covers a retired device that runs again and signs (seed 510012916). It first covered any change of device, and the fix of [bug 3662](bugs/bug-3662-retired-device-signs-a-purchase.md) has since removed it. An error in listing receipts is no longer exempt. |
| Oracles `settlement`, `debts` and `finality` | Stricter | They only gained checks. |
| Browser: late sales and interrupted orders | Stricter | A real lookup replaces a stub, with at most three setups. |
| Browser: `demo.test.js` | Accepted | It repeats its setup after a suspension. Its assertions are unchanged. |
| Browser: `continuations.test.js`, `debts.test.js` | As strict | A heading and a comment. |

The fix of bug 3361 had no test in the repository then.

Afterwards, `takings_model.rs` got the upper bound after the later batch, and runs both variants of two stalls on each seed.
