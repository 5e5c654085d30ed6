# Entries state their intent

Bugs 249, 713 and 729 had one cause: a node decided on its own prefix what a name, "everyone" or `dissolve` meant, and the entry executed on a later
state. Barriers narrowed the window, and could not close it, because a payment out of range must be stored at once. Bugs 210, 217, 277 and 712 came
from facts that the ledger did not keep. Version 5 records these facts. Only the chosen options were built; the others were rejected by reading the code.

## Where a condition goes

| Option | Why not, or why |
| --- | --- |
| A membership revision in every such entry | At 30% churn per hour it rejects nearly every payment that waited 15 minutes. |
| A field of `Transfer` | Old logs fix its encoding. Deposits, appointments and splits would each need their own. |
| A wrapping operation | Every reader of the log would have to unwrap it, a refund would have to repeat it to rebuild the record, and decoding could nest. |
| A preceding entry | Two nonces per submission, and account state to connect them. |
| A list in the run (chosen) | No log record, tag or refund changes. The list replaces the tag byte of `previous_digest`, so a run without it encodes as before. |

The log does not show the condition, only the rejection. A run with conditions has neither short wire form.

## Names

A condition carries the account and a hash of the name that the user saw. The account alone would miss a payee that rejoined under another name
while a newcomer took the old one.

The state counts accounts per name hash. Hashing the active names at each execution would let one event cost about a second, and would miss the archived
accounts. The count costs 5 bytes per distinct skeleton: with 3,000 customers that all have different names the largest snapshot is 77,798 bytes, against under 60,000.
Customers have no name by default, which costs nothing. Counting only members was rejected: a payment to a customer by name would keep bug 249.

The Unicode tables are frozen by exact crate versions and a digest over all code points, instead of a copy in the repository.

## Price codes

| Option | Why not, or why |
| --- | --- |
| Keep the last 256, and expire older codes | A code lives 1.7 s at 150 sales per second. Keeping 4,096 at all times costs every new customer 21 kB. |
| A deadline on the group clock in the code | Staff without a vote have no reading of that clock, and the last block of an idle stall can be hours old. A full state that refuses new codes could be filled by one customer. |
| The log's length in the code, and expiry 10 minutes after a payment (chosen) | The creator needs no clock. The state holds only recent codes. When it is full, the oldest codes expire and new ones still work. |

A customer can still make the codes on display expire, with 4,096 payments under references of its own. A new code then works.

## Ticket value

A draw pays only the takings, and only refunds take its value out. I first thought that this sufficed. It does not with two tickets: a purchase that extends
the range `0..30` of one ticket to `0..40` and draws 20 from another is refunded as 30 to the first, and the refund of the earlier purchase then puts 20
into the balance. Honest nodes have started new ranges for such purchases since version 4, and the ledger now requires it.

I first locked the whole founder's account in every group with a foreign issuer. No benchmark group formed any more: each has such an issuer, funds its
members by top-ups and has no ticket at all. An operator-funded kitty is as legitimate, and exempting it with `--ticket-holders-vote` would cost it the automatic
succession of hosts. The state now holds the net sum of the draws, and the founder's balance may not fall below it. The founder has no credit, because later
sales would repay that debt with ticket value. A vendor's takings stay wholly locked.
