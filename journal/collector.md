# The collector and the block list

300 vendors each handed over a file, and of 600 blocks that customers carried, a stall got 9 to 40.

## The exchange

| Option | Outcome |
| --- | --- |
| Join each stall as a member | Rejected: it needs an invite from each, and a closed stall admits nobody. |
| The customers' frames | Rejected: they need the stall's code, and a closed stall's radio is off. |
| Frames of the device, outside any group | Chosen. The engine is unchanged, and closed stalls and archives answer. |
| Fountain-coded transfer | Rejected: encoding runs on the till. Asking for chunks by index needs no timer or CPU there, and costs the polls that are lost. |

In the seeded channel of `tests/exchange.rs` (1 Mbit/s, 20% loss, half of the airtime, seed 0), a file of 578 kB took 16 s.

## The list

The design was 8 bytes per ticket, a Merkle root in the log, and an inclusion proof ahead of a blocked draw: 480 kB for 60,000. That needs a new item, record and
evidence sync, and a rule for voters that lack the ordered version. We kept the ledger as it is: an entry is 8 bytes and the signature of an ordinary revocation.
That is 4.3 MB, which took 181 s in the same channel, so a list of that size is better loaded from its file. Later runs send only new segments.

The first plan let `reissue` accept a statement that attests the segment. It has two holes: a draw that a voter carried before the delivery may be ordered after the
export, and a voter who joins later lacks the list. Ordering the segment's hash as a marker fails too, because devices carry ordered blocks to stalls that lack the segment.
So lost tickets are ordinary revocations that each stall orders, and only blocks that need no reissue are in segments.

