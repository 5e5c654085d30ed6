# Customers without a ledger

**Status: a design. Nothing here is built, and every byte count and latency below is an estimate unless it names a measurement.**

## Problem

A customer is a full replica: it fetches a snapshot, follows the DAG and holds the group key. In the simulator, at 1 Mbit/s and 20% loss, a first
purchase costs 19 kB with one till and 36 kB with four, of which the sync is 14 and 20 kB. About six four-till stalls fill a contended channel. A stall's
10,000th customer costs 193 kB and 3.8 s, against 16 kB and 0.35 s for its first. Every customer also reads the takings and the others' purchases.

A prototype with padding in place of requests and answers took 1.5 and 8.1 kB. With `f + 1` shares it held 40 four-till stalls at p99 2.1 s with contention, and 280 one-till stalls at 0.6 s.

## Invariants

1. A request has at most one result: a log record, or its absence once no record can be added. Asking again returns that result.
2. An id with one amount and memo has at most one result other than `repeated_id` at a stall, whichever ticket or device of the customer's key sends it.
3. A customer shows a result only with signatures of a quorum of a roster that descends from the one in its code. A voter signs only durable records, and only while it is current.
4. A device signs an offset of a ticket for one request only, and commits both in one transaction of the device store before it sends them.
5. For each ticket, signed value = paid + returned + unanswered. Value is returned once per record, in the transaction that stores its receipt and chain. Only the last part is held.
6. The bytes, syncs and signatures of a purchase do not depend on the number of earlier customers.
7. A customer with nothing unanswered sends nothing, runs no timer and keeps no file of a stall open.

## Exchange

| Step | Frame | Content | Bytes, without the radio's 100 |
| --- | --- | --- | --- |
| 1 | `Hello` | An ephemeral X25519 key that is new for each purchase, and the voters already heard | 50 |
| 2 | `Open`, from each voter | Its roster index, the roster's digest, the group clock, the expected wait, and whether it has heard a quorum in the last 0.4 s | 35 |
| 3 | `Request` | The ephemeral key, the terms, and each ticket with its signature | 270; 130 for a known ticket |
| 4 | Events | The first voter in the request's order carries it. The others take over as carriers do today. | |
| 5 | `Share`, from each voter | The index's length and running hash, the group clock, 16 bytes per new result, and one signature | 130 |

Steps 1 to 3 are encrypted to the stall's X25519 key, which the code holds and staff derive from the group key. The code no longer holds the group key.
Every customer frame has the ephemeral key, so a till keeps no session.

**The customer signs once a quorum has sent `Open`,** or one voter that has just heard a quorum. Until then the purchase can be withdrawn, and holds no value.
Within 25 s of an `Open`, a verified share of the last 4 s with a new index length replaces steps 1 and 2.

A voter carries a request only if it has heard a quorum in the last 2 s, or the deadline has passed. Other voters' `Open`s count, so today's second clock query runs only for a delayed request.
A quorum that is lost within that window can still apply a purchase late, which the rule for late sales covers. A device keeps today's rules for a second attempt.

### Terms and draws

The *terms* are the deadline, an optional name, the key and range of each of up to 4 tickets, and up to 8 purchases, each with a tag, an amount and a memo. The ranges sum to the amounts.
A retry at a failover stall also names the group and tag of its first attempt. A tag is 8 bytes of a hash of the id and the purchase, keyed with the device's secret key.

**The hash of the terms identifies the request.** The draw keeps today's digest, with that hash in place of the account's key. So one signature per ticket authorizes both, and double-draw proofs span versions.
A request is never signed again or extended: a retry sends the same terms.

A top-up becomes a ticket that one stall accepts, identified by the customer's key and its series. Its overlapping draws are rejected and are no proof, because a restored device can make them honestly.
Such a device continues from the end that `Poll` returns.

### Execution

The state gains the *sales index*. Each record of a customer appends one *index entry* of about 30 bytes, and the snapshot holds only their count and running hash.
A node folds the entries into three maps:

| Map | Value | Decides |
| --- | --- | --- |
| Hash of a tag, amount and memo; fingerprint of the terms | Position and outcome | A known request has no effect and no record. A known purchase in a new request is rejected as `repeated_id`, whose result also holds the first position and outcome. |
| Ticket | Used ranges, the net amount drawn, and the count of rejections | `draw_overlap`, the ticket's value, and a cap per stall. Beyond 64 ranges the two lowest merge, which refuses only old unanswered requests. After 256 rejections the ticket is closed here, and its requests get no record. |
| Refunded position | Refunded total | `refund_too_large`, with no limit of 32 |

A ticket's first request also logs the customer's `Join`. Joining without a purchase and leaving are local. Requests need no nonce, and execute in any order.
A request with an invalid or missing signature has no effect.

Staff that install a checkpoint fetch the index entries since their own, newest chunk first, each verified by the running hash. They execute nothing before that. They then backfill the requests, which their statements need.
After 15 minutes at a real stall's 0.2 purchases/s the entries are 5 kB. After 15 minutes at 150/s they are 4 MB, or about five minutes of the airtime that sync is guaranteed.
A stall dissolves at 500,000 entries, which keeps its statement below 256 MiB. Staff are told to reopen it from 400,000 on.

### Shares and receipts

A share signs the group, the signer's roster digest, the index's length and running hash, the clock and a list of results. Each result is the position and outcome, masked with a key derived from the terms, and a 12-byte hash of
the running hash, the terms' hash, the purchase's index, the position and the outcome. Only the customer and the staff know the terms, so one unencrypted share serves every customer in range. Shares need not cover the same results.
A customer's record starts a commit at once, as an own entry does today.

A customer that lacks shares sends `Poll` with the purchase's tag, amount and memo, and the voters that it has. A device with only the key can compute those too. The present voters answer from the index, also for a record of an earlier epoch.
If they have no entry, the customer sends the request again, and after its deadline gets `lapsed`. The voters of a dissolved stall, or of one that has closed the ticket, sign the result `never_ordered` instead.

Where no quorum remains, any one staff device answers with a certificate and a Merkle path, as for today's `--parties-only` receipt. A request that no certificate covers stays unanswered until settlement.

`Hello` for a stall that the device has paid before is followed by a `Poll` that its tickets' keys sign. That returns each ticket's highest offset and its refunds, each with shares.

### Trust

The code holds the genesis record, the stall's X25519 key and the roster's digest, signed with the vendor's key. The digest covers the voters' keys and not their ids, so a till's sleep does not change it.
While the order runs, the customer fetches the certificate chain from genesis to the present roster, through the pinned one. That is nothing for a founder that votes alone, and about 550 bytes while the founder is one of four.
The customer stores the latest roster that it has verified, and accepts no share of an earlier one for a later request.
A stall without a vendor identity has an unsigned pin, which a later code replaces, as today.

### Settlement

A stall's statement holds the whole index, which must match the certified running hash, and the applied requests with their signatures. The audit checks each draw, as today, without trusting the roster.
A statement that lacks requests is incomplete, and other copies complete it. A *receipt* is the genesis record, the chain, the request and a quorum of shares. It affects only the request with its terms' hash.

| Receipt against statement | Result |
| --- | --- |
| Applied, beyond the statement's log or with no statement | The vendor is paid, and the stall is reported as not closed. |
| Rejected or refunded, and the statement counts it as paid | It is charged back, so a customer that spent the returned value has no overdraft. |
| Another result or another running hash at a length that the statement covers, or a result beyond its dissolution | A proof against the signers. The stall has two histories. |

## Overload

A customer's retry interval is the `Open`'s expected wait, or 80 ms before one, times the [offered load](shared-channel.md) over the target if that exceeds 1, with jitter. It doubles with each retry after the tenth, up to 8 s.
Retries stop once the deadline has passed and the stall has been silent for 10 s. A scan or a `wake` starts them again. So does a verified share with a new index length, but it keeps the interval.

A till whose oldest carried request has waited over 5 s answers `Hello` with a wait and no clock. New customers then wait unsigned or use a failover stall, while signed requests finish.

## A second copy of a sole till's log

A till with other staff broadcasts its events, as today. One without sends none; in the prototype that broadcast collapsed 160 stalls. Each confirmed sale is then on the till and in its customer's receipt.
**That is weaker than today,** when any recent customer's file holds all sales. A vendor with one device that loses it is paid only for the receipts that customers hand in, or up to its last collected statement. A customer who hands in nothing gets that value back as a leftover.
**This is not solved.** The till must show that it has no second copy until one of the options below is built.

## What is deleted, and what users lose

Deleted: the customer's engine and group store, its sync, clock queries and barriers, abridged purchases, the early archiving and revival of customers, and zero purchases that release value.

A customer no longer verifies the whole log or the takings, pays other customers from a top-up, or finds and carries other people's double draws and blocks. So a cloned ticket works at every stall until staff enter its block. It still carries the block of its own replaced ticket, in its request.
`--ticket-holders-vote` keeps full members, and with them all of that.

## Options

| Question | Rejected | Why |
| --- | --- | --- |
| Where the customers' state lives | Accounts in the snapshot | Each checkpoint and each catch-up grows with the customers, and the limit is 65,536. |
| | A Merkle proof of the ticket's row in each event | About 450 bytes per purchase, and concurrent purchases invalidate each other's proofs. |
| | Only the next offset per ticket | A busy payer's requests would have to arrive in order, and a repeated id with another ticket would pay twice. |
| First frame | The signed request, with no `Hello` | A scan out of range would hold the amount until settlement, and till failover needs the first stall that answers. `Hello` costs about 0.35 kB with one till and 0.85 kB with four. |
| Deadline | The time at which a quorum has cited the event | That set of events is agreed only a block later, which doubles the latency. |
| Shares | `f + 1` | Enough for finality and about as fast in the prototype (1.5 against 1.9 s), but a receipt must stand against a statement that a quorum signed. |
| Signatures | The device's key and the ticket's | 96 more bytes in each request and event. The prototype's larger encoding took 40 stalls from 2 s to 3.7 and 6.6 s. |
| Second copy | Neighboring tills keep overheard requests, and their shares | It costs no airtime, and is the next thing to try. It is a second store and a second settlement path. The stall's X25519 key must then derive from the vendor's secret, which outlasts the till. |

## Oracles for the device simulation

Invariants 1 to 5 and 7, under lost frames at each step, a crash at each write, restores, a cloned ticket, roster changes during a purchase, and a lost till. Seeded bugs: a share before its commit; `f + 1` shares;
a request signed again after a crash; a fingerprint that covers signatures; a refund credited twice; execution before the index is complete.

## Order of work

1. The types, the ledger's rules and the index, with property tests.
2. Catch-up of the index; statements, receipts and settlement.
3. The till's side and the customer's state machine, both without I/O, in the device simulation.
4. `buy`, HTTP, Kotlin and the wallet over the new path. The benchmark sends real purchases.
5. Delete the old path. Measure `arena`, `food_stalls`, `busy_stall` and the 10,000th customer.

## Review

The design referee, a model, found these by argument and arithmetic, and ran nothing. The text above has the repairs, which nobody else has checked.

| Counterexample in the first draft | Repair |
| --- | --- |
| The terms did not list the draws. A carrier drops one of two, and the rest is rejected and uses up the tag. Or the customer sends a paid request again with its draws reordered, gets `repeated_id`, and has the sale charged back with that receipt. | The terms hold every range, and their hash alone identifies a request. |
| One dishonest voter reads a tag, and first orders 0.01 under it from its own ticket. The customer shows 4.50 as paid. | The map's key includes the amount and the memo. |
| A restored device gets `repeated_id`, and cannot unmask the first result without the first signature. A device with only the key cannot ask at all. | `repeated_id` holds the first result, and `Poll` names the purchase. |
| The request is lost, two of four voters depart, and a retry reaches a third 30 s later. It applies hours late, and a printed code with four voters has no seller to refund it. | The carrier's check stays. |
| A share replaced `Open`, but had no clock for the deadline, and a replay passed for a present stall. | It has the clock, and must be verified and new. |
| Nothing tied the statement's lists to the log, so a vendor could omit refunds. No root at a share's length followed from them. | The statement holds the index, and shares sign its hash. |
| Staff that caught up hold index entries and no signatures, so their statement fails the audit. | Backfill, and incomplete statements |
| A refund that is polled again after a restore is credited twice. A restored device never learns a top-up's used offsets. | Invariant 5, and `Poll` returns the end. |
| One ticket of 50.00 makes 20,000 rejected entries, and plain joins without limit. A full stall had no result for further requests, and 1,000,000 requests exceed a proof file. | 256 rejections per ticket, no plain join, `never_ordered`, and dissolution at 500,000 |
| The till was the only voter and is now one of four. It alone signs shares under its former roster. | Customers keep the latest roster. |
| In a busy stall each overheard share restarted every waiting customer's timer, so nobody backed off. A till that withheld `Open` drew more `Hello`s. | The interval survives, and the till answers with a wait. |
| Two exchanges at 20% loss each way need six retries at p99, and nine with 10% collisions. Doubling after four attempts misses `food_stalls`' 1 s. | Doubling starts after ten retries. |

**Open:**

| Subject | Finding |
| --- | --- |
| A sole till's second copy | One lost phone loses confirmed sales, which today any recent customer's file saves. This should block the deletion of the old path. |
| `arena` | The prototype's 8.1 kB, `Hello` and the chain make about 9.7 kB, or 62% of the channel. Latency held up to 50% with contention, and 10.7 kB had p99 3.7 and 6.6 s without it. Early idle and less spare repair give about 8 kB, so they are prerequisites. A quorum of shares was never measured with contention. |
| `busy_stall` | Requests 35, events 29, shares 14 and polls 14 kB/s make 74% of the channel. Three of four shares arrive for only 82% of the purchases. The prototype's 1.2 s had 10 bytes per result, `f + 1` shares and a target of 80%. |
| `food_stalls` | 1.85 kB per purchase is 41% of the channel, but only if an idle sole till sends no summaries, which would add 14 points. |
| A newcomer with an old code | It trusts any former quorum since the pin, and the till alone if that was the roster. Today's customers do too. |
| A dishonest voter that orders a lapsed copy of a purchase first | The id is rejected for good, and no value is lost. |
| Relays | A customer without the group key cannot relay or be relayed. Distant customers (bugs 439 and 489) and unicast media need a design. |
| Blocks | Without a collector, a replaced ticket's block reaches only the stalls that its owner visits. |
