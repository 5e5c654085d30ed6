# Sales that become final after their deadline

## Problem

No rule bounds when a purchase becomes final; [purchase-deadline.md](purchase-deadline.md) has the argument. Bugs 229, 275, 278 and 279 are four ways
to reach that case. The customer has left or paid cash, and the staff saw an ordinary sale.

## Options

Only the last was built.

| Option | Finding |
| --- | --- |
| The ledger marks the sale | Its events were timely. |
| The customer cancels | Its nonce follows the purchase's, and an unconditional cancellation lets customers eat and cancel. |
| The seller orders an acceptance | That can arrive late too. |
| Every device that sees it late refunds it | Another device may have shown it in time and served it. |
| **Each device judges it, and only the seller refunds** | The seller is the sole till, or the creator of the price code. |

## What the invariant needs

No sale that the seller showed as timely, or accepted, is refunded automatically. Each of these would break that:

| History | Rule |
| --- | --- |
| The seller shows a sale, and is restored from a backup that its counter does not detect, as a non-voter's can be | Only a sale that the process executed while it was current is refunded. |
| Staff accept a sale, and a backup from before is restored | An acceptance advances the rollback counter, and a restored store refunds nothing. |
| A till restarts with its last event only in the counter | That looks like a backup that is one commit old, so it only warns. |
| A program that knows no late sales reads `sales` and serves | The five minutes start with an explicit report of the display. |

A wrong clock can only cause a false warning or a missing one. It cannot break the invariant, because staff saw the warning first.

The first design judged a sale in the commit that first stored it. A till that crashed between that commit and the display then showed
a normal sale 90 s later, which is bug 278 again. The store now lists the sales that are not shown yet, and a later commit clears that list. At a
stall that falls idle this costs one more commit, 250 ms after the sale.

It also judged every sale that a device executed, and none that a checkpoint skipped. Both were wrong. After the one-way outage of bug 275, two
of the first three staff devices returned through a checkpoint. And a phone that had slept would have warned of every sale that its colleagues had served. A device now judges
the payments of its own price codes and the purchases that it held unordered in time, whether it executes or fetches them.

The device simulation then found a till whose own history showed a skipped sale as timely, before backfill had fetched it and marked it.
A till now judges skipped sales as its history arrives.

## Limits

- An acceptance is local. Staff must accept on the seller's device to stop its refund.
- With several voters and the printed code there is no seller, so staff decide.
- A device that restarts between a checkpoint and its backfill does not judge the skipped sales.
- A staff device that goes out of range warns of the purchases that were in flight, which others may have served.
- The customer's wallet shows an ordinary payment, and then the refund.
