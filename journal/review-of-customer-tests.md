# Review of the tests that customers without a ledger changed

By the test reviewer, a model that wrote none of this code. It read every test, oracle, checker and scenario that lost lines since d750668, and ran the 175
reproduction scripts of earlier bugs on real processes. Verdicts on arguments come from reading; no mutation was run.

## Changed tests

No limit was loosened, and no seed changed.

| Change | Verdict |
| --- | --- |
| The emulator's `Welcome` matched any bitrate. | Weaker. It is exact again. |
| `walk_up`, `market` and `busy_stall` | Their files are unchanged, but their customers now hold no ledger, so figures of earlier releases measure another workload. `walk_up` then holds on 16 of 16 seeds, and its expected failure now runs the former workload. |
| The convergence oracle accepts a submission that waits for history whose last copy a fault took. | Weaker, in that case only. It accepts any lost position, not only the account's own. |
| Two gossip tests, of a lossless line and of shared unicast, became expected failures (bugs 1170 and 1171). | Their seeds and limits are unchanged, and only an unordered event counts as expected. But both passed before, and they now guard nothing else: the second never reaches its airtime check. |
| The oracles exempt cloned tickets, and need a quorum to answer a customer after a dissolution. | As strict for earlier runs, which had neither |
| The browser's festival test no longer compares two devices' times, or expects a top-up's row. | Outdated by design. It checks the top-up's value instead. |
| Four engine tests construct their premises: a rewrite's proof, 512 accounts, late sales and handovers. | As strict or stricter. The rewrite's victim now meets one clone at its first two visits, so it never proves a clone's fork there. |
| Bugs 317, 478, 554, 803, 807 and 934 lost their expected failures. | Each has a passing test of the fix. That of 317 would also pass if the member had signed no event. |
| `--ended-at 2020-01-01T00:00Z` in tests of `settle` | As strict: it restores the former input, and one test covers the default. |
| Byte counts of the link, voter ids with tags, expenses in the browser, the encoding of CSV output | As strict |

**Only customers with a ledger run these:** the stall audit in `audit/`, which is the one checked history of a stall under faults on real processes; the benchmark's
recovery tests of stalls; disputes and archives on the command line; and in the browser a retry's card, a wake by a repeated purchase, a wiped store, and a refund from a reopened stall.
The campaign generates no stall.

## Reproduction scripts

129 of 175 passed unchanged. Of the other 46, 25 failed before these changes, and three passed once `nft` was available. The remaining 18 follow.
"Adapted" means that the script passes without a ledger after that one change, and "ledger" that it passes with `--with-ledger`.

| Bug | Script | Cause | Rerun |
| --- | --- | --- | --- |
| 229 | `purchase_applies_after_deadline` | **A regression:** [the carrier no longer checks for a quorum](bugs/bug-229-purchase-applies-after-outage.md). | Ledger |
| 401 | `revived_customer_stays_pending` | **A documented loss:** a customer that returns to an idle stall after the deadline stays `unanswered`, with its value held, until a wake, a scan or a restart. | Adapted: `wake` |
| 314 | `late_visitor_carries_nothing` | **A documented loss:** customers carry no proofs or blocks between stalls. | Ledger |
| 214 | `receipt_erases_settled_sales` | **A documented loss:** a receipt proves only its own sale. | Ledger |
| 106, 119, 421 | `failed_fsync_corrupts_store`, `settlement_files_not_synced`, `group_clock_overflow` | They search the output of `invite --stall` for `huddle-invite:`. | Adapted: `huddle-stall:` |
| 208, 227 | The three of 208, and `refund_goes_to_wrong_ticket` | They wait for a refund without asking. | Adapted: `wake` |
| 119, 216, 221, 506 | `saved_proof_lost_at_power_loss`, `reissue_ignores_archived_spending`, `receipt_with_stale_statement_verifies`, `receipt_unavailable_after_return` | They use a customer's statement or proofs. | Ledger |
| 311, 401 | `unsigned_request_revives_accounts`, `returning_customer_cannot_pay_again` | They wait until a customer's account is archived. | Ledger |
| 302 | `replayed_reports_throttle_till` | It records a sole till's gossip, and there is none. | Ledger |

## Arguments

**Bug 317.** The impossibility argument holds under its premises, and the tags leave them, because the store then chooses part of its id. A store selects its tag before it can own an id,
and only a rollback or a new store draws another. The bug is narrowed to odds of 1 in 4,096 per former store, not removed.

**Bug 803.** The argument holds. Only the command's exit status changed: the library's `is_complete` still holds with provisional leftovers, so its callers must also check
`has_provisional_leftovers`. The example in `settle --help` lacked `--ended-at` and so exited with 3; it has it now.

**The [differences from the design](light-customers.md#what-differs-from-the-refereed-design).** Only endorsement and the hash lengths were refereed, and no practical counterexample was found.

| Subject | Finding |
| --- | --- |
| Endorsement | It covers the group, the terms and the shares, which sign the roster. An unendorsed receipt never lowers what a statement pays, and a contradicted one pays nothing. A former quorum can still cause exit status 3, under its own keys. |
| Request id, 16 bytes | A collision takes 2^64 hashes. |
| Purchase id, 8 bytes | A customer finds a collision in 2^32 hashes, but the second request's receipt verifies as "NOT PAID". Another party needs a second preimage. An accident has odds below 1 in 10^8 per full stall. |
| Source fingerprint, 12 bytes | A second preimage among 500,000 sources takes 2^77 hashes. **That needs the issuer to choose a top-up's series at random, as `issuer top-up` does.** With a predictable series, a collision takes about 2^48 keys, and settlement would credit the top-up to both. |
| Salt of a sealed result, 8 bytes | It is not unpredictable while a stall is idle. A customer with a closed ticket can then search for a request whose sealed `never_ordered` also opens for another, pay with that one, and charge it back. That takes about 2^52 hashes before the stall's next sale, for one purchase. A random salt in each share would exclude it. |

## Second review

By the wallet tester, a model that wrote none of these changes. Verdicts come from reading unless a row names a run; no mutation was run.

| Test change | Verdict |
| --- | --- |
| Mark of bug 1173 | **Weaker.** The convergence check still runs, but any growth of the store now passes, also an unbounded one. It needs a bound that holds, such as 110 against 310 sleeps. |
| Mark of bug 1174 | As strict on seeds 0 and 1, because the expected message names seed 2. That seed no longer tests a renewal, and its probable cause is the test's. |
| Mark of bug 1175 | As strict on seeds 2 and 3. **Seed 1 has no latency bound now.** |
| Mark of bug 1176 | **Weaker.** A violation still fails, but a complete collapse passes, and the test exists to detect that. |
| Removed marks of bugs 120 and 426 | Stricter. Neither is a fix, and each bug keeps another expected failure. A redrawn run may fail them again. |
| Test of bug 229 | Right, and stricter about the outcome: the request must lapse. The late mark that it checked before is covered by `staff::outages`, but only at tills 0 and 1, which keep hearing each other. |

| Fix | Verdict |
| --- | --- |
| 229, `awaits_quorum` | Right. It applies to a sale request the rule that members' purchases had. |
| `LateSales::handle_items` | Right: a till that holds only the request can be the one that shows the sale late. Its commit adds no test of it. A till that holds a request and is then away past the deadline also marks a sale that the others served in time. Only a seller that was current refunds, so that costs a false warning. |
| 317 | Right within the stated odds: the tag is selected before the store can own an id, and `owns_voter_id` requires it. It broke the assumption that ids are consecutive in `evidence/branches.rs` (bug 1176). |
| 972 | Right for the recorded cause. **It has no directed test.** Two tips per voter also halve the margin of `MAX_TAG_COUNT`: with 80 voters, two checkpoints before the announcements end can give 320 tips, and the highest voter ids are cut off. |
| 1160 | Right. All but `f` voters include one of the `f + 1` that vouched for the reading, so the citing event is newer than it. The rule is limited to version 5, and its test has both outcomes. |
| 1180 | Right. On real processes, both orders of the codes after no loss, `delete`, a restore and a wipe, with the same and another amount, gave one sale in 16 of 16 cases. Its test covers two of them. |
| 1181 | Right. On real processes, pending refunds of 3.00, 5.00 and 2.00 of a payment of 7.00 counted as 5.00 without a quorum, in a continuation, and after the revival. The payer does not see them until the continuation, which is a documented limit. |
