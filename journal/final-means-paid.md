# Settling what a member saw as final

## Problem

A payment is final when a node's events decide it, but settlement paid only what a certified checkpoint covered. Three
customers paid a stall 36.00, saw "final" and walked off with the quorum; `settle` paid 6.00 and exited 0. A timer that
requested a checkpoint 20 s after each payment narrowed that window and could not close it.

## Options

| Option | Finding |
| --- | --- |
| Report "final" only after a checkpoint | Adds at least a second and a round of signatures to each payment. Not built. |
| Pay the exporter's listed records | The exporter could invent them. Only a draw is signed, and it does not show that the payment applied. |
| Carry the journal and replay it | Chosen. It is what a restart does, so it needs no new argument, and a non-voter has the same events. |

The events use the journal's encoding in base64. As JSON objects, an event of 80 voters would take about 8 kB for its
parents alone. The exporter does not trim the journal to the deciding events, which would take a second election under
the engine's lock.

A wrong first guess was that exporting only reads. An exported own event is as public as a sent one, so the node syncs first.

## The cost of a replay

Anyone can found a group and sign any events. Two files of 9 and 15 MB, each with 60,000 forks that every block examines again, had not
finished after 45 s of CPU time.

| Option | Finding |
| --- | --- |
| Apply a node's admission quotas | The journal does not say which neighbor sponsored an event, so an honest file could lose a deciding one. |
| Bound a formula of live events, forks and depth | By estimate, a bound that admits an honest journal under 26 forkers still admits a quarter of an hour of work. |
| Run the election once per batch of events | Beyond the one-third bound the order depends on arrival, and a customer's file must show what it saw. |
| Skip events deeper than any node admits, and stop at 30 s of thread CPU time | Chosen. The files take 3.7 s and 30 s. The verdict near that limit depends on the machine. |

## The certificate chain

An invited member reported payments while it backfilled the certificates of all epochs in spare airtime, and could export nothing
meanwhile. Waiting for that backfill would delay a newcomer by at least its 4 s pause. A statement needs only a short chain, which is empty
while the founder signs, so that has an urgent query of its own, and every member waits for it. The store keeps the chain, because the
next certificate may lack the founder's signature.

## Receipts

A compact receipt (record, Merkle path, two identities) cannot be settled safely. It has no signature of the payer, so a
vendor could certify a debit of a customer's top-up, and a payment from a balance has no draw at all. A receipt therefore
includes a statement. The price is that it shows the active accounts, which every member can read anyway. The compact form
remains as `--parties-only`.

A customer's first payment often lies below the checkpoint that it fetches, and then has no Merkle path. With real processes, 6 of 10
sampled customers that walked off at once could not export its receipt. Fetching the path first would cost each visit a round trip. The account's
hash chain is in the statement already, so the receipt uses that.

A customer's file lacks the stall's archived accounts, and such a group used to be withheld. It is now paid up to the
signed funds of the accounts that are present.

A checkpoint can skip the archiving of a payment's party, and so take away evidence that the node had. Until it has fetched that account,
a receipt uses the replaced statement. One case remains: a till that slept sees the sales of that time before backfill brings their archived
customers. Waiting for those would hide new sales for as long, so its receipts omit those customers, its statement is marked incomplete, and the other staff's complete it.

## Two histories

Peaks alone cannot show that a longer log extends a shorter one.

| Option | Finding |
| --- | --- |
| Require a consistency proof before installing a checkpoint | A round trip per returning member, and a neighbour with a gap cannot give one, so a sync could wait for good. Not built. |
| Trust the recent roots in the state | A dishonest quorum keeps the old root in that list. |
| Compare each account: key, nonce, digests, totals | Needs no message, and finds every rewrite that takes money from an active account. It misses one that raises every total. |
| Compare the Merkle nodes of backfilled pages | Finds the rest, but only after the install, and only if a neighbour serves the page. Pages used to overwrite the own nodes unchecked. |

The last two are used together. The proof is the two statements, because two branches that both changed their roster may
have no signer in common.

Only pages were compared at first, and a customer fetches none. Its slices failed to verify against its own peaks, which looked like a
dishonest server. Every slice now carries the peaks, at 32 bytes each. The replaced statement was also held only in memory, so a restart
lost the proof; it is now a row.

Both need a sync, and the first test of a partition showed that two branches with a quorum each never start one: they ran
side by side in range of each other. Each now announces its roster once per checkpoint. Accepting a chain from genesis there
was rejected, because the founder's key alone could then halt any group.

Withholding a stall with two histories would let a vendor block its customers' refunds by forking. So the histories are
joined per account. Choosing the version that favours the customer failed: a history in which the customer does not appear
favours it most, and its final payment would go unpaid. Choosing the higher nonce leaves a tie when one history applies an
entry and the other rejects it, and nothing in two quorum-signed files says which one the customer saw. That is why the
exporter signs its statement.
