# Customers without a ledger

**Status: a design. Nothing here is built, and every byte count and latency below is an estimate unless it names a measurement.**

## Problem

A customer is a full replica: it fetches a snapshot, follows the DAG and holds the group key. In the simulator, at 1 Mbit/s and 20% loss, a first
purchase costs 19 kB with one till and 36 kB with four, of which the sync is 14 and 20 kB. About six four-till stalls fill a contended channel. A stall's
10,000th customer costs 193 kB and 3.8 s, against 16 kB and 0.35 s for its first. Every customer also reads the takings and the others' purchases.

A prototype with padding in place of requests and answers took 1.5 and 8.1 kB. It held 40 four-till stalls at p99 2.1 s with contention, and 280 one-till stalls at 0.6 s.

## Invariants

1. A request has at most one result, which is a log record. Asking again returns that record.
2. An id has at most one result other than `repeated_id` at a stall, whichever device or ticket sends it.
3. A customer shows a result only with signatures of a quorum of a roster that descends from the one in its code. A voter signs only durable records, and only while it is current.
4. A device signs an offset of a ticket for one request only, and commits that request before it sends it.
5. For each ticket, signed value = paid + returned with a receipt + unanswered. Only the last part is held.
6. The bytes, syncs and signatures of a purchase do not depend on the number of earlier customers.
7. A customer with nothing unanswered sends nothing, runs no timer and keeps no file open.

## Exchange

| Step | Frame | Content | Bytes, without the radio's 100 |
| --- | --- | --- | --- |
| 1 | `Hello` | An ephemeral X25519 key, and the voters already heard | 50 |
| 2 | `Open`, from each voter | Its roster index, the roster's digest, the group clock, the expected wait, and whether it has heard a quorum in the last 0.4 s | 35 |
| 3 | `Request` | The ephemeral key, the terms, and for each of up to 4 tickets the ticket, a range and a signature | 270; 130 for a known ticket |
| 4 | Events | The first voter in the request's order carries it. The others take over as carriers do today. | |
| 5 | `Share`, from each voter | The log's length and root, 16 bytes per new result, and one signature | 130 |

Steps 1 to 3 are encrypted to the stall's X25519 key, which the code holds and staff derive from the group key. The code no longer holds the group key.
Every customer frame has the ephemeral key, so a till keeps no session.

**The customer signs once a quorum has sent `Open`,** or one voter that has just heard a quorum. Until then the purchase can be withdrawn, and holds no value. A share of the last 4 s replaces
steps 1 and 2. This is today's clock query. The carrier's second query is deleted: a request that meets a quorum's loss within that window can apply late, which the
seller's rule for late sales covers.

### Terms and draws

The *terms* are the deadline, an optional name, and up to 8 purchases, each with a tag, an amount and a memo. A tag is 8 bytes of a hash of the id and the purchase, keyed with the device's secret key.
The draw keeps today's digest, with the hash of the terms in place of the account's key. So one signature authorizes both, and double-draw proofs span versions.
A request is never signed again or extended: a retry sends the same bytes.

A top-up becomes a ticket that one stall accepts, whose key is the customer's. Its overlapping draws are rejected and are no proof, because a restored device can make them honestly.

### Execution

The state gains the *sales index*. Each record of a customer appends one *index entry* of about 30 bytes, and the snapshot holds only their count and running hash.
A node folds the entries into three maps:

| Map | Value | Decides |
| --- | --- | --- |
| Tag, and request fingerprint | Position | A known request has no effect and no record. A known tag in a new request is rejected as `repeated_id`, and the customer asks for the first result. |
| Ticket | Used ranges, and the net amount drawn | `draw_overlap`, the ticket's value, and a cap per stall. Beyond 64 ranges the two lowest merge, which refuses only old unanswered requests. |
| Refunded position | Refunded total | `refund_too_large`, with no limit of 32 |

A ticket's first request also logs the customer's `Join`. A request with no purchase is a plain join or leave. Requests need no nonce, and execute in any order.
A request with an invalid signature has no effect, so nobody else can use up a tag or a range.

Staff that install a checkpoint fetch the index entries since their own, newest chunk first, each verified by the running hash. They execute nothing before that.
After 15 minutes at 150 purchases/s that is 4 MB, or about a minute; after 15 minutes at a real stall's 0.2/s it is 5 kB. A stall takes at most 1,000,000 purchases, which bounds the maps and the statement.

### Shares and receipts

A share signs the group, the signer's roster digest, the log's length and root, and a list of results. Each result is the position and outcome, masked with a key derived from the draw's signature, and a 12-byte hash of
the root, the request's digest, the purchase's index, the position and the outcome. Only the customer and the staff know that signature, so one unencrypted share serves every customer in range. Shares need not cover the same results.

A customer that lacks shares sends `Poll` with the request's fingerprint and the voters that it has. The present voters answer from their logs, also for a record of an earlier epoch.
Where no quorum remains, any one staff device answers with a certificate and a Merkle path, as for today's `--parties-only` receipt. A closing certificate with the index's hash does not prove absence, so a request
that a closed stall never ordered is answered by the closing voters' shares, or else stays unanswered until settlement.

`Hello` for a stall that the device has paid before is followed by `Poll` for its tickets. That returns the refunds, each with shares.

### Trust

The code holds the genesis record, the stall's X25519 key and the roster's digest, signed with the vendor's key. The digest covers the voters' keys and not their ids, so a till's sleep does not change it.
While the order runs, the customer fetches the certificate chain from genesis to the present roster, through the pinned one. That is nothing for a founder that votes alone, and about 550 bytes while the founder is one of four.
A stall without a vendor identity has an unsigned pin, which a later code replaces, as today.

### Settlement

A stall's statement lists its applied requests with their signatures, and its refunds. The audit checks each draw, as today, without trusting the roster. A *receipt* is the genesis record, the chain, the request and a quorum of shares.

| Receipt against statement | Result |
| --- | --- |
| Applied, beyond the statement's log or with no statement | The vendor is paid, and the stall is reported as not closed. |
| Rejected or refunded, and the statement counts it as paid | It is charged back, so a customer that spent the returned value has no overdraft. |
| Another result or another root at a length that the statement covers | A proof against the signers. The stall has two histories. |

## Overload

A customer's timers are the `Open`'s expected wait, or 80 ms before one, times the [channel's load factor](shared-channel.md), with jitter. They double after the fourth attempt, and stop 10 s after the last frame from the stall.
A scan, a `wake` or any overheard share of that stall starts them again. A till whose oldest carried request has waited over 5 s sends no `Open`, so new customers wait unsigned while signed requests finish.

## A second copy of a sole till's log

A till with other staff broadcasts its events, as today. One without sends none; in the prototype that broadcast collapsed 160 stalls. Each confirmed sale is then on the till and in its customer's receipt.
**That is weaker than today,** when any recent customer's file holds all sales. A vendor with one device that loses it is paid only for the receipts that customers hand in, or up to its last collected statement.

## What is deleted, and what users lose

Deleted: the customer's engine and group store, its sync, clock queries and barriers, abridged purchases, the early archiving and revival of customers, and zero purchases that release value.

A customer no longer verifies the whole log or the takings, pays other customers from a top-up, or finds other people's double draws. It still carries the block of its own replaced ticket, in its request.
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
| Second copy | Neighboring tills keep overheard requests, which the operator can decrypt | It costs no airtime, and is the next thing to try. It is a second store and a second settlement path. |

## Oracles for the device simulation

Invariants 1 to 5 and 7, under lost frames at each step, a crash at each write, restores, a cloned ticket, roster changes during a purchase, and a lost till. Seeded bugs: a share before its commit; `f + 1` shares;
a request signed again after a crash; execution before the index is complete.

## Order of work

1. The types, the ledger's rules and the index, with property tests.
2. Catch-up of the index; statements, receipts and settlement.
3. The till's side and the customer's state machine, both without I/O, in the device simulation.
4. `buy`, HTTP, Kotlin and the wallet over the new path. The benchmark sends real purchases.
5. Delete the old path. Measure `arena`, `food_stalls`, `busy_stall` and the 10,000th customer.
