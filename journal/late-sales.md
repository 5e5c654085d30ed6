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

## The seller's clock

The seller has to know the group's clock now, and the blocks that it gets may be old. Bugs 3427 and 3660 were two ways to infer it wrongly.

| Option | Finding |
| --- | --- |
| A voter's reading by the ledger alone | The ledger's offset can be 11 s too high (3427). |
| The blocks of this process alone | A process that has only old blocks, or only a checkpoint, marks nothing (3660). |
| Blocks alone for voters too | Only argued: it has the second fault, which a voter's offset avoids. |
| A reading stored with each price code | Only argued: a code can be created before the restarted device has seen a block. |
| A slow voter stamps its events ahead | Only argued: it changes every run, and a boundary between seconds still triggers the rule. |
| The voter corrects only its own marks and answers | The marks were right, and the test of 3427 then failed with `lapsed`, because the ledger judges a purchase by its carrier's event. |
| **The estimate is stored against the wall clock, and a voter also corrects its timestamps** | Both tests pass. |

The correction of timestamps stops at 10 s, since repeated wrong offsets would otherwise misdate the records ever more. The ledger removes a greater lead by itself.
A wall clock that was set forward between two runs makes the stored estimate too high, so the block that orders the new run's barrier replaces it.
At first that block only limited it by the age of the process, which left a device that had started out of range ahead by that time ([bug 3801](bugs/bug-3801-stored-estimate-stays-ahead.md)).

## Limits

- An acceptance is local. Staff must accept on the seller's device to stop its refund.
- With several voters and the printed code there is no seller, so staff decide.
- A staff device that goes out of range warns of the purchases that were in flight, which others may have served.
- The customer's wallet shows an ordinary payment, and then the refund.
