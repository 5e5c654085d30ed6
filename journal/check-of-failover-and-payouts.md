# Check of till failover, payouts and quorum loss

A tester, a model that wrote none of the code, used the documents and real processes on the radio emulator, with 0 to 20% loss. The load average was 40 to 190, so it judged only answers and amounts.

## Promises

| Area | Promise |
| --- | --- |
| Customers | An id is paid at most once over all of a vendor's stalls, and so are two attempts of one order. A paid result names a sale in the log; a rejected, failed or lapsed one names none. |
| Staff | A sale that a device has shown stays in the log. Each refund was requested, or is that of a late sale that its seller displayed and nobody accepted. |
| Settlement | The vendor is owed the sales less refunds. No honest ticket has an overdraft or a proof. A ticket pays a stall at most the cap. |
| Payouts | Repeated, reordered or interrupted runs pay nothing twice. Inputs that lack earlier sales are refused. Leftovers are final only with every sale. |
| Gates and blocks | Each ticket is sold once and counted once. A blocked ticket is refused, also at a failover stall. A ticket is reissued once, for what is left. |

## Random runs

Six customers bought for 100 s at a stall with 2 to 5 staff devices, repeated ids, retried with new ones and used price codes, while staff refunded. Nodes were killed, paused, restored and wiped,
and customers moved to another device with a backup or only the key. Each run ended with `collect` and `settle`, once with and once without the customers' receipts.

| Build | Runs | Orders | Repeated ids | Sales | Refunds | Failover stalls | Faults, including backups | Wrong answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fa9935a7`, release | 10 | 2,326 | 715 | 1,645 | 286 | 8 | 321 | None, with the check for bug 1474 off |
| Development build with the fix of 1474 | 7 | 1,694 | 542 | 1,346 | 192 | 6 | 274 | None |
| The same, with running devices cut off in one or both directions | 6 | 1,620 | 500 | 1,395 | 159 | 5 | 255 | None |
| The same, on UDP unicast for 80 s, with statements saved by staff | 3 | 610 | 203 | 458 | 68 | 2 | 100 | None |

The payout equalled the logs to the minor unit in all 26. In one, the sole till was restored, so value of four customers stayed held and its stall was `NOT CLOSED`, as documented.
Five earlier runs of 60 s found bug 1474. The checker reported each of 8 changes to a passing record: a duplicated and a dropped sale, a lapsed answer for a sale, an unrequested refund,
a payout that differs by 1, an overdraft, an exceeded cap, and an automatic refund of a timely sale.

Three further runs are void, and were repeated with their seeds. Their paused nodes died in the second in which the tester's shell exited, probably of the `SIGHUP` for an orphaned process group.

## Four tills

Two runs had 20 outages of 2 or 3 voters, of 2 to 14 s, with 160 purchases from 1.5 s before an outage to 0.7 s into it. Each had a price code and a timeout of 5 s, and a quarter were by customers with a ledger.

| Result | Purchases |
| --- | --- |
| Paid, and not marked by the seller | 77 |
| Paid, and marked as late by the seller | 19 |
| Lapsed, and in no log as a sale | 64 |

No purchase that was sent after the start of an outage of 9 s or more was paid. Of the late sales, 4 had an automatic refund. Two were accepted, and exactly the other two were refunded after five minutes.
Five unmarked sales were first read at a seller that had been stopped, after the deadline. Their customers had the receipt before the outage ended.

Two more runs cut the links of running voters instead, in one or both directions. Of 160 purchases, 87 were paid unmarked, 38 were late and 35 lapsed. All 38 had an automatic refund: 11 were accepted,
and exactly the other 27 were refunded. **Four purchases that were sent 0.2 to 0.5 s into a one-way outage were paid after it,** as late sales. The script reported them, but no document excludes that.
In two, the cut voters still received, so they could sign timely events that were ordered later. In the other two, by a customer with a ledger, they still sent. `settle` matched the log in all four runs.

## Directed runs

| Subject | Result |
| --- | --- |
| One id before and after a failover, with four kinds of data loss | 8 ids, 8 sales |
| The cap with refunds, two tickets, both kinds of code and a failover; price codes, top-ups and blocks across a failover | As documented |
| 120 payouts with a `SIGKILL` after up to 0.1 s, 10 sets of 4 at once, and vendor files in 7 spreadsheet forms | Exact totals, or a refusal |
| Payouts with inputs left out | Bugs [1470](bugs/bug-1470-omitted-column-pays-commission-back.md) and [1475](bugs/bug-1475-omitted-receipts-pay-a-sale-twice.md) |
| 30 gate sales at once, and 80 with such a `SIGKILL` and a repetition | 110 distinct tickets, and a matching drawer |
| The wrong gate file | Bugs [1471](bugs/bug-1471-old-journal-blocks-sold-tickets.md) and [1472](bugs/bug-1472-unsold-batch-paid-as-leftovers.md) |
| 25 killed collectors, a restored till's shorter statement, and two reissues during purchases, each started 4 times at once | The payouts summed to the tickets' value |
| A standby that is off, wiped or has left | Bug [1473](bugs/bug-1473-absent-standby-leaves-leftovers-final.md) |
| The retry of a further order | Bug [1474](bugs/bug-1474-retry-of-a-further-order-pays-twice.md) |
| The old code after `stall reopen` | Bug [1476](bugs/bug-1476-restored-till-does-not-redirect.md) |

The scripts of 1470 to 1475 pass with the fixes.

## Seen and left

- A standby that missed the delivery of an `--add` list accepts those tickets at its failover stall, and `collect` had exited with 0. It does refuse a ticket from `issuer block`.
- A standby that was paused while the till closed the stall opens a failover stall, and sells.
- A purchase that exceeds the customer's funds waits for the silent till instead of being refused.
- `gate sell` still sells a ticket that `--add-unsold` has blocked.
- A payout names an overpaid ticket as `OVERPAID ""`.

Not tried: a customer that hears two staff devices which do not hear each other, the wallet page, and currencies other than euros.
