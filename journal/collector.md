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

## On real nodes

With the default radio (1 Mbit/s, 20% loss) and seeds 1 to 3, delivering 60,000 blocks took 184 to 185 s. In each run one customer made 60 purchases before and 60 during the transfer.

| Purchases, with the command's start | Median | 90th percentile | Maximum |
| --- | --- | --- | --- |
| Before | 0.16 s | 0.31 to 0.32 s | 0.33 to 0.48 s |
| During | 0.16 s | 0.31 to 0.33 s | 0.46 to 0.77 s |

A crowded stall was not measured. One run with 15 staff devices of 12 stalls and 101 blocks took 61 s on that radio, and 30 s on multicast.

Two mistakes showed only on real nodes. The emulator's packet filter dropped every frame outside a station's groups, so the frames now start with a byte that passes it. And the collector
first counted every block that a device held and its stall had not ordered, so the stall of a dead till failed each later run; it now counts only its own list.
