# Customers without a ledger

**Status: built.** [Customers](../docs/protocol/customers.md), [the ledger](../docs/protocol/ledger.md#sale-requests) and [settlement](../docs/protocol/settlement.md#sale-requests)
have the rules. This file has the decisions about requests, the sales index and settlement; [customer-exchange.md](customer-exchange.md) has those about the frames.

## Problem

A customer was a full replica: it fetched a snapshot, followed the DAG and held the group key. In the simulator, at 1 Mbit/s and 20% loss, a first
purchase cost 19 kB with one till and 36 kB with four, of which the sync was 14 and 20 kB. About six four-till stalls filled a contended channel. A stall's
10,000th customer cost 193 kB and 3.8 s, against 16 kB and 0.35 s for its first. Every customer also read the takings and the others' purchases.

A prototype with padding in place of requests and answers took 1.5 and 8.1 kB. With `f + 1` shares it held 40 four-till stalls at p99 2.1 s with contention, and 280 one-till stalls at 0.6 s.

## Invariants

1. A request has at most one result: a log record, or its absence once no record can be added. Asking again returns that result.
2. An id with one amount and memo has at most one result other than `repeated_id` at a stall, whichever ticket or device of the customer's key sends it.
3. A customer shows a result only with signatures of a quorum of a roster that descends from the one in its code. A voter signs only durable records, and only while it is current.
4. A device signs an offset of a ticket for one request only, and commits both in one transaction of the device store before it sends them.
5. For each ticket, signed value = paid + returned + unanswered. Value is returned once, in the transaction that stores its receipt. Only the last part is held.
6. The bytes, syncs and signatures of a purchase do not depend on the number of earlier customers.
7. A customer with nothing unanswered sends nothing, runs no timer and keeps no file of a stall open.

## Options

| Question | Rejected | Why |
| --- | --- | --- |
| Where the customers' state lives | Accounts in the snapshot | Each checkpoint and each catch-up grows with the customers, and the limit is 65,536. |
| | A Merkle proof of the ticket's row in each event | About 450 bytes per purchase, and concurrent purchases invalidate each other's proofs. |
| | Only the next offset per ticket | A busy payer's requests would have to arrive in order, and a repeated id with another ticket would pay twice. |
| | The log's records, with no separate index | Returning staff would fetch 190 bytes per missed sale before they can execute, not 48. |
| | Tables of the store, read during execution | The ledger would need I/O, and statements, renewal and each commit clone it. Persistent maps (`imbl`) clone in 3 µs at any size. |
| The index during a sync | A piece of the shared stream | It saves a round trip, but a long absence needs pages anyway, and each returner lacks another range. |
| Settlement | A second set of rules for sales | Each sale instead becomes an account whose key is the hash of its terms. Double draws, disputes, holds and `reissue` then needed no new rule. |
| First frame | The signed request, with no `Hello` | A scan out of range would hold the amount until settlement, and till failover needs the first stall that answers. |
| Deadline | The time at which a quorum has cited the event | That set of events is agreed only a block later, which doubles the latency. |
| Shares | `f + 1` | Enough for finality and about as fast in the prototype (1.5 against 1.9 s), but a receipt must stand against a statement that a quorum signed. |
| Signatures | The device's key and the ticket's | 96 more bytes in each request and event. The prototype's larger encoding took 40 stalls from 2 s to 3.7 and 6.6 s. |
| Second copy | Neighboring tills keep overheard requests, and their shares | It costs no airtime, and is the next thing to try. It is a second store. The stall's X25519 key must then derive from the vendor's secret, which outlasts the till. |

Only the chosen options were built, so the figures of the others are arithmetic unless they name the prototype.

## What differs from the refereed design

| Design | Built | Why |
| --- | --- | --- |
| Up to 8 purchases per request | One | A request could be applied in part, so a signature no longer meant a payment. The airtime estimates already assumed one. |
| A ticket's first request logs a `Join`. | No record and no account | Nothing read it. The terms hold the name. |
| A refund has its own result. | `Applied` holds the refunded total. | The total never falls, so a device returns the difference, and a repeated answer returns nothing. |
| Shares sign the running hash, and a mismatch is a proof. | They sign 8 bytes of it, and only results make proofs. | One dishonest voter of a quorum could sign any hash. The prefix stays as a salt: without it a customer finds two requests whose sealed results collide in about 2^50 hashes. |
| Any receipt charges a sale back. | Only one that the customer endorsed | The founder alone is the quorum of epoch 0 for ever, so its key could have cancelled every sale. |
| Entries of about 30 bytes | 48 | With an 8-byte request id a customer finds two terms with one id in 2^32 hashes. With 8 bytes per ticket, a request without a grant could pass for a known ticket after 2^45 keys. |
| A ticket keeps 64 ranges. | All | They are entries of one map, which grows only with the index. |
| Rejected ranges are used up. | They are not. | The terms bind each draw, and a rejected request never executes again. |
| Not considered | A ticket or top-up pays one stall through an account or through requests, never both. | Otherwise the stall could hold twice its value. |
| Not considered | `settle --top-ups` | A top-up is first ordered when it is spent, so an unused one is in no statement. |
| Without a quorum, one staff device answers with a Merkle path. | Not built | Such a request stays unanswered, and its value held, until settlement. |
| A retry at a failover stall names its first attempt. | Not built | See [till failover](till-failover.md). |
| Staff are told to reopen from 400,000 entries on. | Not built | The stall dissolves at 500,000 with no warning, and its sales can then not be refunded. |

## Measurements

With 1 to 100,000 earlier customers the snapshot has 298 to 791 bytes. At 100,000 the sales index loads in 0.7 s, and the statement has 30 MB and verifies in 15 s
(`cargo bench --profile dev -p huddle-ledger --bench sales`, one core of a loaded Intel Xeon server). An entry of the index has about 48 bytes.
A purchase executes in 142, 154 and 153 µs after 1, 10,000 and 100,000 customers, nearly all of it in two signatures.
A first request has 182 bytes, a later one 116, and a share with one result 95.

Whole engines on a lossless simulated link, with a new customer for each purchase, gave these means in one run each. The CPU time includes the customer and the test's harness.

| Tills | Customers | Datagram bytes | Bytes that the till writes | CPU time |
| --- | --- | --- | --- | --- |
| 1 | 1 to 1,000 | 466 | 5,640 | 1.9 ms |
| 1 | 9,001 to 10,000 | 469 | 5,845 | 2.2 ms |
| 4 | 1 to 1,000 | 2,138 | 17,317 | 8.4 ms |
| 4 | 9,001 to 10,000 | 2,068 | 17,691 | 8.5 ms |

What the index costs elsewhere:

- It takes 353 bytes of memory per sale, so a stall that reaches the limit needs 180 MB.
- A start rebuilds it: 27 ms at 10,000 entries and 0.7 s at 100,000.
- Installing a checkpoint takes one more query per 512 missed entries, during which the sync pauses. A server's choice between a checkpoint and the journal does not count those bytes.
- A statement grows by 304 bytes per sale, and takes 150 µs per sale to verify on one core. A receipt that staff export holds the whole index, and so does the ticket evidence of an account.
- Settling 110,000 verified sales takes 2.7 s on one core, with or without 10,000 receipts.
- A member that pays through an account also fetches the whole index when it joins.

Two paths would have been linear by accident: each wake built a statement, and each installed checkpoint stored one. Both now omit the index.

## What users lose

A customer no longer verifies the whole log or the takings, pays other customers from a top-up, or finds and carries other people's double draws and blocks. So a cloned ticket works at every stall until staff enter its block.
It still carries the block of its own replaced ticket. `--ticket-holders-vote` keeps full members, and with them all of that.

**A sole till's confirmed sale has two copies, the till and the customer's receipt.** Before, any recent customer's file held all sales. A vendor with one device that loses it is paid only for the receipts
that customers hand in, or up to its last collected statement. A customer who hands in nothing gets that value back as a leftover. The till shows that it has no second copy, and this is not solved.

## What is left of the old path

None of it is deleted. `--with-ledger` codes still make customers into accounts, and `--ticket-holders-vote` and staff pay from tickets through `Purchase` entries. Only the first needs
a customer's engine and group store (`engine/customer.rs`), its queries for ticket evidence (`huddle-catchup`'s `client/tickets.rs`) and the early archiving of customers. The other two also need
the clock queries, abridged purchases and zero purchases that release value. Archives need the ledger's rules for all of them. Removing `--with-ledger` should wait for a sole till's second copy.

## Review

The design referee, a model, found these in the first draft by argument, and ran nothing. The differences above had no such review.

| Counterexample | Repair |
| --- | --- |
| The terms did not list the draws. A carrier drops one of two, and the rest is rejected and uses up the tag. Or the customer sends a paid request again with its draws reordered, gets `repeated_id`, and has the sale charged back with that receipt. | The terms hold every range, and their hash alone identifies a request. |
| One dishonest voter reads a tag, and first orders 0.01 under it from its own ticket. The customer shows 4.50 as paid. | The purchase's id includes the amount and the memo. |
| A restored device gets `repeated_id`, and cannot unmask the first result without the first signature. A device with only the key cannot ask at all. | `repeated_id` holds the first result, and `Poll` names the purchase. |
| The request is lost, two of four voters depart, and a retry reaches a third 30 s later. It applies hours late, and a printed code with four voters has no seller to refund it. | The carrier's check stays. |
| A share replaced `Open`, but had no clock for the deadline, and a replay passed for a present stall. | It has the clock, and must be verified and new. |
| Nothing tied the statement's lists to the log, so a vendor could omit refunds. | The statement holds the index. |
| Staff that caught up hold index entries and no signatures, so their statement fails the audit. | Backfill, and incomplete statements |
| A refund that is polled again after a restore is credited twice. A restored device never learns a top-up's used offsets. | Invariant 5, and `Poll` returns the end. |
| One ticket of 50.00 makes 20,000 rejected entries, and plain joins without limit. A full stall had no result for further requests, and 1,000,000 requests exceed a proof file. | 256 rejections per ticket, no plain join, `never_ordered`, and dissolution at 500,000 |
| The till was the only voter and is now one of four. It alone signs shares under its former roster. | Customers keep the latest roster. |
| In a busy stall each overheard share restarted every waiting customer's timer, so nobody backed off. A till that withheld `Open` drew more `Hello`s. | The interval survives, and the till answers with a wait. |
| Two exchanges at 20% loss each way need six retries at p99, and nine with 10% collisions. Doubling after four attempts misses `food_stalls`' 1 s. | Doubling starts after ten retries. |

## Open

| Subject | Finding |
| --- | --- |
| A newcomer with an old code | It trusts any former quorum since the pin, and the till alone if that was the roster. Full members do too. |
| A customer together with a former quorum | They can charge back that customer's own sales. The settlement then names the signers. |
| A dishonest voter that orders a lapsed copy of a purchase first | The id is rejected for good, and no value is lost. |
| Large statements | 500,000 sales with long memos or several new tickets each exceed the 256 MiB of a proof file. |
| Relays | A customer without the group key cannot relay or be relayed. Distant customers (bugs 439 and 489) need a design. |
| Blocks | Without a collector, a replaced ticket's block reaches only the stalls that its owner visits. Staff of several stalls do not compare their sale requests for double draws either. |
