# Independent promise check

The product's authors wrote `huddle-bench`, so a misunderstanding that both share would pass it. A model that wrote none of the product
listed the promises from the brief and the user's documents, and checked them from outside with `audit/`, which uses only Python's standard library.

## Promises

| Subject | Promise | Check |
| --- | --- | --- |
| Group | A final result is that request's, and is never reversed (P1). | `results`, `durability` |
| | All members show one prefix, and a stream skips nothing (P2). | `agreement`, `streams` |
| | The roster follows from the log (P3). | `rosters` |
| | Nothing is final without a quorum in range (P4). | `quorums` |
| | A key that forks is exposed, and no honest one is (P5). | `accusations` |
| | A restarted, restored, wiped or moved node is current only after it catches up, and recovers unaided (P6). | `restarts`, `freshness`, `liveness` |
| | An acknowledged request survives a kill. A repeated id never pays twice, also after a disk loss. | `durability`, `idempotency`, `repetitions` |
| | Balances and statements follow from the log, and the exit status from the result. | `money`, `exit_statuses` |
| Kitty | Each expense, payment and decline counts once: when final, without a quorum, in a continuation, after the old group's revival, and from statements. | `debts`, `entry_results` |
| | Devices without a quorum exchange and keep pending entries, and show none as final. | `debts`, `provisional_entries` |
| | Fewer payments than people settle all debts. | `settling_payments` |
| Customer | A result is in the stall's log, had a quorum, and survives a kill, restore or wipe. | `purchase_results`, `purchase_quorums`, `purchase_durability` |
| | An id pays once and only its amount, also across a failover or on a second device. | `single_payment` |
| | A purchase that is refused, withdrawn or not paid costs nothing. Of two attempts at most one is paid. | `unpaid_purchases`, `replaced_attempts`, `second_attempts` |
| | Refunds go to the payer, never exceed the sale, and reach the device when it asks. | `customer_refunds`, `refunds` |
| Stall | All staff hold one log. A restored sole till confirms nothing. | `staff_agreement`, `purchase_quorums` |
| | A ticket pays at most its value and the cap, and nothing after a delivered block. | `ticket_limits`, `blocks` |
| Operator | The vendor is owed sales less refunds, and the rest is on each ticket and its device. | `final_settlement`, `settlements` |
| | Receipts alone pay for every purchase that a customer saw as final. | `receipt_settlement` |
| | The batches pay each amount once, and equal inputs write no new batch. | `payouts` |

Each check is the function `check_NAME`. The earlier list had no customers without a ledger, expenses, continuations, failover, caps, blocks, collector or payouts.

Not checked: that an answer waits for its sync (SIGKILL keeps the page cache), cheats other than a cloned key, price codes, top-ups, late sales, reissues,
a ticket at two vendors, commissions, rounding of shares, archives, the UDP transports, the wallet, and all figures for speed or size.

## Method

Real `huddle node` processes talk through `huddle radio` (1 Mbit/s, 20% loss), behind a proxy that partitions them. Clients use HTTP and the command line,
retry under the same id, and repeat old ids. The faults come in a seeded order, and the nodes must recover within 90 s of each. A group or stall dissolves under load.
The checker compares every recorded answer with the final logs, or for a kitty with debts that it computes from the requests. [Testing](../docs/testing.md#independent-audit) has the commands.

`audit mutate` falsifies a record in 15 ways for a group, 6 for a kitty, 17 for a stall, and 3 for a stall with ledgers: at least one per check. All were detected.

## Record

Release build of 206cd8ce, on a shared machine at load averages of 45 to 115. **No run lost a result or gave a wrong answer.**

| Workload | Seeds | Faults | Submit calls | Final | Also exercised | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Group of 7 | 1750 to 1753, 1780 to 1783 | 68 | 66,999 | 33,898 transfers | 449 ids answered again after a disk loss; 2 clones expelled | Passed |
| Kitty of 6 or 8 | 1732, 1754, 1776, 1777, 1784 | 75 | 33,898 | 6,620 entries | 5 continuations; 35% loss at 1777 | Passed |
| 4 staff, ledgers | 1755, 1785 | 24 | 3,050 | 1,243 transfers | | Passed |
| 1 staff | 1756, 1771, 1786 | 45 | 2,711 | 1,233 sales, 249 refunds | 34 blocked, 24 over the cap; 40% loss at 1771 | Passed |
| 2 or 3 staff | 1757, 1772, 1773, 1787 | 56 | 4,422 | 1,609 sales, 482 refunds | 121 failover sales, 50 blocked, 53 over the cap | Passed |
| 4 or 5 staff | 1758, 1774, 1775, 1788 | 72 | 4,808 | 1,961 sales, 855 refunds | 64 blocked, 121 over the cap | 1758 failed `liveness`: [bug 1710](bugs/bug-1710-slow-wake-at-dissolved-stall.md) |

The cap was 150.00 up to seed 1775. None of those seeds reached it, so it is now 80.00. One scripted run restored a sole till, reopened the stall, and settled with
`--lost-stall` and the receipts: the vendor and both tickets got the exact amounts.

### After the last protocol changes

A second model that wrote none of the product repeated the check on the release build of 0f882d9f, at load averages of about 150.
**Each seed ran once and passed,** and all 75 mutations were detected.

| Workload | Seeds | Faults | Submit calls | Final | Also exercised |
| --- | --- | --- | --- | --- | --- |
| Group of 7 | 1810 to 1813 | 34 | 33,444 | 17,759 transfers | 298 ids answered again after a disk loss; 1 clone expelled |
| Kitty of 6 | 1814 | 15 | 5,650 | 1,231 entries | |
| 4 staff, ledgers | 1815 | 12 | 1,346 | 470 transfers | |
| 1, 2 and 4 staff | 1816 to 1818 | 47 | 2,836 | 1,121 sales, 371 refunds | 16 failover sales, 46 blocked |

Of the 175 reproduction scripts of earlier bugs, 134 pass on that build, 10 report a bug and 31 do not set up. Those 41 also fail on 206cd8ce. Three need examples that were not built,
and the others are [outdated](review-of-version-5-tests.md#reproduction-scripts) or show [documented limits](review-of-customer-tests.md#reproduction-scripts). Only `restored_till_locks_ticket_value` fails differently:
since [bug 1476](bugs/bug-1476-restored-till-does-not-redirect.md) was fixed, the old code pays the reopened stall, and the script expects a lapse.

## Mistakes of the check

Each made a trial run fail, and was corrected before the runs above. No second model has reviewed these corrections.

| Seeds | Symptom | Cause and correction |
| --- | --- | --- |
| 1711, 1712 | A store was `Corrupt` after `roll_back_write_ahead_log`. | The fault reverted the log, but not the header's durable sequence number. That is damage, which the store must report. It now reverts both, and seed 1712 passes all 29 faults. |
| 1732 | One side's debts counted five entries of the other side. | Since 0653a1f4 the emulator also sends bundles with headers, which the proxy passed unfiltered. It now filters them, and fails on an unknown tag. |
| 1724, 1744 | A restored staff device listed a refund without its ticket's key. | The sale was still in a gap of its log. The check permits that one absent field. |

At seed 1758 the mutation `pay_both_attempts` was missed, because it chose a customer that had left the stall in between. It now excludes that.

## Earlier checks

This file at 521859ec has the earlier runs, their 15 findings, and reviews of changed fault tests. The worst findings were false confirmations after a disk loss,
which led to [entry tags](submission-identity.md), and an upgrade that reordered final entries.

## After the fixes of bugs 1772, 1773, 1810 and 1811

The same nine runs, from seed 1900, on a99051fa without the exemption of bug 1750. The load average was up to 130. **Eight passed, and the stall with one device failed `check_payouts`.**
About a second after repeated kills, `collect --idle-timeout=4` heard no stall and exited with 3. So the first `payout` had no file, and the later ones no journal, and all three refused with those reasons.
No amount was wrong, and the later collections succeeded. Why the till did not answer is not traced, and the run was not repeated.

## After the last fixes of the bug round

A model that wrote none of the product checked the release build of 1ff8c597 against 215 listed promises, at load averages of 37 to 143. It used `audit/` and the testers' own load scripts and checker.
**No run lost or doubled a payment. 164 promises held, many of them checked only in part, 2 were broken, and 49 were not checked.** The checker detected 24 of 24 falsified records.

| Workload | Seeds | Faults | Verdict |
| --- | --- | --- | --- |
| Plain groups | 101001, 101005, 101013 | 74 | Held |
| Kitties, one upgraded from 0.5.0 under load | 101002, 101009, 101010, 101012 | 70 | Held. A node on 0.5.0 displays links and carried entries differently. |
| Stalls with 1, 3 and 4 staff, one upgraded under load | 101003, 101004, 101006 to 101008, 101011, 101014, 101015 | 172 | Held. One customer left a purchase and paid another amount, which is a new order. |

Directed scripts broke two promises: that a late sale is marked ([3840](bugs/bug-3840-old-barrier-block-hides-a-late-sale.md)), and that a member in reach gets its result ([3841](bugs/bug-3841-relayed-customer-on-broadcast-gets-no-result.md)).
Stores of 0.5.0 and 0.4.1 kept their history and final balances.

The unchecked promises need a browser, an embedding program, a dishonest build, a cluster or an idle machine. Another model had checked the library's at b540109c, and found bugs 3643 to 3646.
Nobody checked from outside those that need forged protocol messages.
