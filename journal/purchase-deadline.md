# Making a purchase lapse

## Problem

A purchase that timed out stayed in the outbox, and was charged when the till answered 100 s later. Phones' clocks may be
hours apart, and an idle stall's last block may be hours old.

Only the chosen option was built whole.

## Options

| Option | Finding |
| --- | --- |
| A deadline on the payer's wall clock | Fails with any skew above the timeout. |
| A deadline in block time, or in blocks | Both stand still in an idle stall, and an event executes before its own block has a time. The median also jumps by hours between blocks if half of the staff are skewed. |
| The payer stops sending after 60 s, and sends a cancellation under the same nonce | Needs no clock, but a copy in a paused till's socket still executes once the payer has gone. |
| The purchase lists each voter's clock, from signed answers | Written first, then dropped. It took 7 bytes per voter, a query per purchase, a roster before the first purchase, and a carrier from the list. A stall at 150 purchases/s has no airtime for that. |
| **The ledger keeps a group clock, with one offset per voter** | A deadline of 1 to 3 bytes that any voter can judge. Offsets take no space while clocks agree. |

Three details came from working through an outage in which two of four voters return:

- The lower median of a block's readings loses the outage, because the block mixes events from before and after it. The clock
  takes the highest reading that `f + 1` voters reach.
- Such a block must not realign any voter, or it sets the current ones back by the length of the outage.
- The last staff device to join usually has no ordered event before the stall idles, so its skew is unknown. It asks for a
  checkpoint if its clock differs.

## The query collapsed a busy stall

The first version skipped the query only while the payer executed current blocks. Under load customers lag, so each purchase
queried, each query drew four answers, and the customers lagged more. Presence now comes from the voters' frames, a reading
lasts 25 s, and a further transfer no longer resets the backoff. Simulator, one run each:

| | Query unless blocks are current | No check of presence | Frames within 1.5 s |
| --- | --- | --- | --- |
| `busy_stall`, 15 s: applied of 2,269 | 1,261 | 2,262 | 2,264 |
| The same: frames/s | 537 | 208 | 353 |
| `walk_up`, seeds 11 to 13: p50 in ms | 245, 227, 258 | 130, 134, 132 | 137, 139, 136 |

With several voters, 1.5 s let a customer sign just after two of four had gone, so their frames count for 0.4 s. Even that
let it sign in an idle stall whose voters had just pinged each other, so they count only while the stall is ordering.

## What remains

An event that holds a purchase and is created just before the quorum is lost executes when the quorum returns. No rule can
prevent that. Take any run in which a purchase applies in time, and the first voter that reports it. Cut the network just before the
frame that lets it decide. The others cannot tell whether that frame arrived, and they are a quorum without that voter, so whenever
they meet again they must apply the purchase.

Rules can only shorten the interval in which a cut has this effect. These were argued, not built:

| Option | Finding |
| --- | --- |
| Judge the deadline by the clock at the end of the purchase's block | An idle stall's unordered events precede the purchase, so that block can hold only old timestamps. |
| Judge it by the events that descend from the purchase | A later block orders those, so every purchase would wait for two blocks. |
| Reverse a purchase that turns out to be late | A till may have shown it as final and handed over the goods. |

The payer therefore signs only just after it has heard a quorum, shows the purchase as pending, and holds back a second attempt.
A test cuts two of four voters off at each 10 ms of a purchase, for 100 s, restarts the payer and pays again: exactly one attempt applies.

That hold was per group, and the cure for a lost quorum is to reopen the stall as a new group, where the customer paid again. Netting
the two at settlement would let a customer cancel a purchase whose goods it got. Waiting for the first result could take for ever.
So the node refuses until the customer leaves the old stall.

The query costs a first purchase one small round trip, which overlaps the fetch of the state. Signing with no contact at all
would lock the value of every purchase that is made out of range.
