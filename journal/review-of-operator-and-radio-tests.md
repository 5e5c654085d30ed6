# Review of the tests that payouts, failover and the radio work changed

By the test reviewer, a model that wrote none of this code. It read each change to an existing test, oracle, checker, expected failure, seeded bug and benchmark workload
from b916d4b0 through e83b29a3. Verdicts come from reading unless a row names a run. Nothing was built, and no mutation was run.

## Weaker

| Change | Verdict |
| --- | --- |
| `no_present_voter_of_forty_is_suspended_at_250_kbit_per_s` is an expected failure (bug 1331). | **It allowed no suspension in 20 seeds, and now requires one or two.** Justified by its author's counts: 3 of 100 seeds now, 2 before. At that rate about half of all redraws give none, and fail the mark. |
| `backfill_keeps_up_at_peak_load_on_every_seed` is an expected failure (bug 120). | **It passed at b916d4b0, and a regression is not excluded.** Its author counts 8 of 13 seeds above the limit against 6, and 29% more missing entries on average. That is too few seeds to decide. The remaining bound was chosen after the measurement, about a fifth above its maximum. Seed 2 keeps the former limit. |
| The receipts oracle accepts a result without a receipt if two devices sent the id. | Justified for a device that only learned the other's result (bug 1214). **It is wider than needed:** it also exempts the device whose request was paid. `executions` still compares the result with the log. |
| The requests oracle defers the queries to a stall whose key is unknown. | Justified for a failover stall that is observed late, and stricter than the skipping that it replaced. Queries that are still deferred at the end are neither checked nor counted; they were a panic before. |
| The benchmark accepts an early `lapsed` after a step of a customer's clock. | Justified, because the refusal is true and a later execution is still a violation. It is wider than needed: a backward step counts too, and the exemption never ends. No bundled scenario has the case. |
| The site checker requires exit status 0 only if each founder and standby exported. | It follows the new rule of `settle`. But a till whose export fails now disables that check for the whole site, with no violation, also in a run without faults. Read the exit status in the report. |
| `attribute_files_of_macos_…` passes `--accept-stale`. | Its subject is still checked. The stricter `reissue` has its own test. |

## Changed workloads

| Change | Verdict |
| --- | --- |
| `scenarios/site/festival.toml` has 6 Mbit/s instead of 1. | **Easier on the radio. Its figures do not compare with earlier ones,** and each must state the bitrate. |
| The benchmark's customers send `is_new_id`. | Justified: the wallet, the site and `buy` without `--id` do. No benchmark now measures the extra query of a chosen id under an imported key (bug 1421). The device simulation never sets the flag, so its oracles do not cover the wallet's path. |
| The device simulation runs 128 seeds instead of 64, spends a cloned ticket concurrently, and requires three more counts. | Stricter. Both holders now meet at one stall first, so a double draw that only two stalls' files show may be rarer. |

## As strict or stricter

| Change | Verdict |
| --- | --- |
| Membership oracle (bug 973) | Stricter. It judges runs with gaps, which it skipped or misjudged, and it checks the phase `left`. Its test has both outcomes. A replay of seed 88106440 at b916d4b0 shows both staff devices with gaps and no shown `Left` entry, as the bug's file says. The new oracle was not run on that history. |
| Three pinned seeds deleted (bugs 973, 974 and 1215) | Each has a directed test. Its author did not run that of 1215 without the fix. |
| Test of bug 1173 | Stricter: at most 512 KiB over 150 sleeps, and bounds on rows. It cannot see a leak below 3.4 KiB per sleep outside those tables. |
| Test of bug 1174, and `lose_stores` | Stricter: the lost event is constructed and asserted, on 12 seeds instead of 3. |
| Mark of bug 1175 removed | Stricter, but **no fix:** the seed was redrawn. The bug is open and has no expected failure. |
| Marks of bugs 1171 and 1176 | They remain, over 16 seeds. The first seed that fails ends each test, so a complete collapse still passes. |
| Marks of bugs 971, 1170, 1213 and 1214 removed | Each has a passing test of the fix. |
| The test of a stalled group's checkpoint skips runs without a joiner. | As strict. An unfinished arrival still counts, so the filter cannot drop a joiner that is stuck. Of seeds 0 to 15, two have no joiner at b916d4b0 and two at 32101c1a; the other 14 restore. |
| `idle_voters_and_customers_notice_every_pause_…` repeats a pause. | As strict: every attempt is checked, one must miss an entry, and the 5 s limit remains. |
| `--challenge` replaces `--ended-at`, and more staff hand in statements. | As strict. The amounts are unchanged, and `reissue` refuses more. |
| The browser's payment to a lost till | Outdated by failover. Its former subject is in `failover.test.js`. |
| `carry_sale`, the reference's passing threshold, `SourceClosed` | They follow the new rules. `sale_witnesses.rs` tests descent, which `carry_sale` bypasses. |
| New expected failures of bugs 433, 490, 1361, 1500 and 1510 | They replace no passing test. Those of 433 and 1510 pin a random seed and accept any violation of their oracle, so a redraw fails them without a fix. |
| Seeded bugs | All 26 patterns match exactly once. `send_before_sync` now needs two edits. The script was not run, and the new `failover` oracle has no seeded bug. |

The fix of bug 1426 has no directed test.

## Safety

No counterexample to [the safety argument](../docs/safety.md) was found.

| Change | Finding |
| --- | --- |
| A sale waits for a quorum's timely events. | The rule reads only ordered events and state. Snapshots hold the waiting requests, and the new checkpoint counters reset when a checkpoint starts. Funds, blocks and repeated ids are checked at execution. A renewal does not execute its virtual events, so they are no witnesses. Older formats have no sale requests. |
| Its limits | Descent is judged by voter and sequence, not by hash, so citing the other side of a carrier's fork counts. That can only apply an authentic request that fewer voters had in time. The events must be created in time, not ordered in time, so late sales remain, as the ledger's page says. |
| A slot is passed later. | The threshold is a function of the roster and the version, and no lemma depends on it. It is never below 36, so the rosters that theorem 3 covers still pass no slot. Versions 2 to 4 keep 36. |
| The vote cache | A vote depends only on its event's ancestors and the cache's key. Within a block the DAG only grows, a new block clears the cache, and a forker's votes bypass it. The literal implementation has no cache. |
| Turn offsets follow citations. | They use only ordered events and integers, from version 5 on. They change the slot order, on which no lemma depends. |

## Reproduction scripts

With the release build of 32101c1a, 12 at a time at a load average of 45 to 110, **129 of 175 passed**: 12 showed a bug, 34 failed to set up, and none timed out.
The 46 were rerun with b916d4b0. **None is a regression.** Later commits were not run.

| Count | Scripts, by bug | At b916d4b0 | Cause, and rerun at 32101c1a |
| --- | --- | --- | --- |
| 3 | 118, 404, 417 | Pass with `nft` | `nft` was missing. They pass with it. |
| 1 | 412, `restored_voters_report_each_other_missing` | Passes 3 of 12 runs | It [rejects a correct recovery](review-of-changed-tests.md). It passes 2 of 12 runs. |
| 18 | 106, 119 (2), 208 (3), 214, 216, 221, 227, 302, 311, 314, 401 (2), 407, 421, 506 | Same failure | [Customers hold no ledger](review-of-customer-tests.md#reproduction-scripts). All pass with `--with-ledger`. |
| 2 | 416, 802 | Same failure | `reissue` refuses a stale statement, which is the fix of 802. That of 416 passes with `--accept-stale`. |
| 5 | 217 (2), 219, 407 (2) | Same failure | A ticket pays only the stall, so they cannot set up. |
| 3 | 105, 203 (2) | Same failure | An older group is an archive. |
| 3 | 115, 508, 509 | Same failure | They need examples that were not built, so they show nothing. |
| 2 | 301, 315 | Same failure | The first no longer sets up, and the second shows a documented limit. |
| 6 | 101, 103, 104, 411, 412, 431 | Same failure | They wait for a renewal, which probably needs `confirm-device` now. Not traced. |
| 3 | 202, 414, 415 | Same failure | They expect an unanswered purchase to fail, which now stays pending. Not traced. |
