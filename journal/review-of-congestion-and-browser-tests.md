# Review of changed tests: congestion, catch-up, browser and audit

A model that wrote none of the changes read the diff of every test, harness, oracle and checker from 206cd8ce through 3f5b1fb8.
It ran only the two tests of `honest.rs` below, so the other verdicts come from reading. No scenario limit and no entry of `scenarios/holding.txt` changed.

## Weaker, and not repaired

| Test | Change | Verdict |
| --- | --- | --- |
| `members_of_a_full_group_keep_up_when_their_loss_triples` | It passed, and is now the expected failure of [bug 1591](bugs/bug-1591-member-lags-after-its-loss-triples.md). A second test allows 10 s instead of 9. | The system was not fixed, and the new limit was chosen after the measurement. The rate at 206cd8ce was not measured, so a regression is not excluded. |
| `other_groups.rs` | A burst beside a load of 90% must get 10%, where it had to get over 25%. | Intended: that surplus caused bug 1500. [The crowded channel](crowded-channel.md) has the cost. |

## Weaker, and repaired

| Test | What was lost | Repair |
| --- | --- | --- |
| `wait_for_status` polls | No Rust test saw the stream report a lost quorum or a store notice. | Those two waits read the stream again (c2e9dccc). |
| `honest.rs`, the close member | The member is now stalled, so nothing tested one that is not. | A second test requires that it ends its sync and causes no checkpoint (424cfe8e). It need not receive the journal. |
| Oracle `receipts` | A device that got a request with a copied store needed no receipt. | Its author required one (e889bf9a). One new exemption remains: a backup from before the signing, which cannot hold a receipt. |

## Accepted

| Test | Change | Verdict |
| --- | --- | --- |
| `late-sales.test.js` | Stubs `serving-stall` | Only the setup. `failover.test.js`, `money/vendors.rs` and `node/customers.rs` cover the route and both of its answers. |
| | Repeats a lapsed purchase | The final ticket value exposes a lapsed purchase that paid. These tests no longer bound a first purchase to 5 s. |
| | Replaces the stall after a pause | A manual refund without a pause still fails, and so does a seller that always pauses. A node that sometimes blocks itself for 3 s would pass. |
| Other browser tests | Further waits, `suspendVoter`, a proxy limit of 150 bytes | The assertions are unchanged. |
| `audit/faults.py` | The rollback also reverts the durable sequence number | The old fault made a file that the store must refuse. `corrupt_store` and the store's own tests cover damage. |
| `audit/proxy.py`, `checker.py` | Partitions also filter headers; more commands must succeed | Stricter. Two new faults change every seed's order. |
| Site checker | Each till must export; staff without the vendor's key are passed as `--lost-device` | Stricter: exit status 0 is now required with a standby too. No site run tests a second device's answer. |
| `upgrade/` | Exact sets of unclosed and unanswered stalls | Stricter. |
| `intruders.rs` | Probes are left out of the expected count | The link never counted them. The checks of balances are unchanged. |
| Bench driver | An early lapse only for a purchase that was open at a clock step | Stricter. |
| Device simulation | Top-ups, payouts and new ids | More checks. Every seed is redrawn. |
| Tests of failover | They set `is_new_id` | Bug 1772 withdrew failover for chosen ids. The tests that expect no failover set it too, so they can still fail. |
| Tests of gates and settlement | `gate close`; an answer of every staff device | They follow stricter rules of the product (bugs 1811 and 1810). |
| Expected failures of bugs 120 and 1620 | Further seeds | They still expect the same failure. The passing test of bug 120 keeps its seed and bound. |
| Those of bugs 1331, 1471, 1500, 1772 and 1810 | Now ordinary tests | Stricter. Bug 1331's cause is untraced, and bug 1500's test has no margin on seed 4. |
| Those of bugs 433 and 1510 in `seeds.rs` | Replaced by directed tests | The seeds were redrawn. Bug 1510's test checks the repetitions, and not the customer's wait. |
| `.ci/` | Builds and linters run under `nice` | No check or limit changed. |

## Remaining risks

- No new test lacks an assertion. Several were never run without their fix.
- Three older tests on real time can fail if a live till needs over 1.5 s to answer a staff device, as in [bug 1690](bugs/bug-1690-browser-tests-depend-on-timing.md):
  `stall price` in `money/vendors.rs` and in `money/roles.rs` can open a failover stall, and so can `find_serving_stall_async` in `node/customers.rs`.
- The expected failures of bugs 1591 and 1773 depend on one seed each. A protocol change can make them pass without a fix.
