# An order that the loss of a till interrupts

**Problem.** A signed purchase A stays with a silent till, and the customer pays again, as B, at the failover stall. Testers on real processes and in the wallet
got two ordinary sales, whether or not the till had stored A (bugs 2101 to 2103). No order spans the two stalls, so no ledger can refuse either.

**Invariant.** The customer's device never causes the second charge. If both stalls execute the order, the customer, the staff and the operator are each told.

## Not sending A

The device only polls a request that it has left or that has timed out. Once the stall's clock is past the deadline it sends it, to get `lapsed` and its value back.

| Option | Result |
| --- | --- |
| Send it with a stale send time, which a till orders only after the deadline | Rejected: it hands the request to a dishonest till, and gets no `Open` that keeps the retries alive |
| Poll, whatever follows | A retry at the same till, after a short outage, would wait up to 60 s for A to lapse |
| **Poll, unless a retry of its amount waits at the same stall** | Chosen. That stall pays only one of them. |

## Linking B to A

| Option | Result |
| --- | --- |
| B reuses A's offsets | That is a double-draw proof against an honest customer. |
| Staff match ticket, amount and time | A second drink looks the same. |
| B signs A's tag | If one retry is rejected, the stall answers each later one with that rejection. |
| B signs A's tag with the last byte raised | Built first. B then lacks the tag of its own id, so another device of the key paid that id again (2851). Two patches, a query before each retry and a prefix for generated ids, left a case. |
| **A's tag at the end of B's name** | Chosen. We had rejected it because it puts data into users' text, but three readers strip it, and no rule or format changes. |

A member's entry has no free field, so a purchase under a `--with-ledger` code is never linked: as a retry it is
refused, and as a first attempt it is only withheld.

## Refunding

| Option | Result |
| --- | --- |
| `settle` nets the pair | A cheat signs two drinks at two live tills as one order, and gets one free. |
| Refund a sale that its seller never showed as ordinary | It needs a barrier at the other stall, a stored state per sale, and still refunds a sale that was served just before a crash. It can also meet the late-sale refund of A. Not built. |
| **List one sale of the pair, and let staff refund or accept it** | Chosen. It stores nothing but the acceptance. |

Only one sale is listed, so that two staff devices refund the same position and the ledger rejects the second refund. It is the retry, unless its stall has closed.
A late sale with another attempt has no automatic refund.

Staff devices find pairs by reading the logs of a vendor's stalls into memory. A stored index by tag would add a random write to each sale's commit, also at
the many stalls that never fail over.

## The first version

It decided per pair of purchases: A was "replaced" once any retry was signed, any refund ended a pair, and each device preferred its own late sale. A tester broke
that in nine ways (bugs 2850 to 2858), although 597 orders under load, 26 of them charged twice, were all reported. The rules now read the order: an attempt is signed
or sent only while none is paid and none is unanswered at its stall, and an order is listed while its net charges exceed its amount.

## When a paid order ends

A left purchase can be answered just before its retry, so a paid order refuses one more purchase of its amount (2850). That also refused real purchases (2911 to 2913).

| Option | Result |
| --- | --- |
| The client names the retried id | `leave` and `buy` name none, and would charge twice again. |
| End the order once a client has read its result | The wallet reads in the background, so the customer may not have seen it. |
| End it with any later purchase at the vendor | That purchase is often what fetches the result, and the retry follows it. |
| **End it with a whole refund, the window, or a paid order that was submitted after the result was stored** | Chosen. A retry of another left order does not count. |

## Evidence

`scenarios/orders.rs` crashes the till at each sync of a purchase, and cuts it off at 24 random times, half of them at 20% loss. Before the change the first excess
charge, at the second sync, was reported to nobody.
