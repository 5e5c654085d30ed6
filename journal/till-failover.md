# Till failover

## Problem

With two or three staff devices only the till votes, so one flat battery stopped sales until somebody reopened the stall and printed a new code.
New customers must be served within 5 s, with the same code and no action by staff. [The protocol page](../docs/protocol/customers.md#failover) has the rules.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How a customer learns of the other stall | Staff answer its unanswered `Hello` with a redirect. | The refereed design lists up to three stalls in the printed code. That triples a code of about 430 bytes, and a code that was printed before the staff joined has no failover. The format's unused list is removed. |
| When the stall is opened | At the first silence | In advance, every vendor with staff hands in two or three statements, nearly always empty, and each staff device follows three groups all day. |
| What happens when the till returns | It sells again, and follows the failover stall. | If the failover replaced it, every walk to the store room would found another stall, and closing the first would end its refunds. |
| Who decides that the till is silent | Staff, by their own probes | If the customer did, anyone at the edge of the range would found stalls. |
| Timeout | A count of probes | A deadline expires while the standby itself is paused. |
| How staff get the invite | Sealed under the vendor's secret | The group key is in every `--with-ledger` code. |
| Marking a failover stall | A prefix of the genesis salt | A new field changes every group id. |
| Closing | The wallet closes all of a stall's counters. | A node that closed its failover whenever the first stall dissolves would also do so when the till leaves or the index is full. |

Only the chosen options were built.

## Second copy

Staff follow each failover stall, so its sales have a second copy once another staff device is in range. A vendor with one device still has none.

## Measured

Real processes of a development build, on the radio emulator's defaults (1 Mbit/s, 20% loss, 50 ms), at a load average of 70 to 95. Each figure is the wall time of `huddle buy`
by a new customer, with a code that was printed before the staff joined. Each row has 20 runs, with seeds from 14200, 14300 and 14400.

| Fault | First customer: median, worst | Next customer |
| --- | --- | --- |
| The till of two devices is killed | 2.6 s, 3.0 s | 0.7 s, 1.1 s |
| The till of three is paused | 2.6 s, 3.2 s | 0.7 s, 1.0 s |
| The till and the first standby of three are killed | 3.7 s, 3.9 s | 0.7 s, 0.9 s |

In the device simulation's seeds 1420000 to 1421499, 331 purchases moved. All 246 final checks were paid within 3 s. Two seeds failed:
[bug 1423](bugs/bug-1423-purchase-waits-for-a-refresh-for-ever.md), and an oracle that did not know the new stall's staff yet.
Seeds 1430000 to 1432999 then found [bug 1424](bugs/bug-1424-standby-backs-off-on-an-idle-channel.md) in 3 of 548 checks.

## Wrong guesses

- The failover stall first counted as the first one's successor when staff list stalls in each other's ledgers. They then waited to hear the till, and an idle till that had returned never learned of it.
- Invites were first sent only when a frame arrived. A returning till sends a few frames and is then silent, so it could miss them all.
- A device with an imported key kept the stall's answer that it knew no failover, which a returning till gives before it has met the staff. It now asks for each purchase, and a redirect counts as a yes.

## Open

- **A signed purchase does not name its retry.** If the till dies between a customer's signature and its answer, or within 2 s of that customer's last purchase, the amount stays held. Paying again needs
  the customer's consent, and if the till had stored the first, staff must refund one by hand. `settle` does not list such pairs.
- A device with only the key can pay a moved id again at the returned till, until that till has met the other staff, unless it has heard a redirect. Two such histories give the till the same input, as in [bug 271](bugs/bug-271-deleted-id-executes-after-a-move.md).
- A stall with four or more voters that loses its quorum has no failover. Customers with a ledger are not redirected.
- On UDP unicast the code must hold another staff device's address, so it must be printed after they have joined.
- Order numbers of two counters can coincide. On the command line, every command but `invite`, `stall price`, `stall sales` and `stall reopen` needs `--group` after a failover.
- A failover stall has its own [ticket cap](../docs/operator-guide.md#2-open-the-stalls).
- A standby that has met no holder of a block list, or has not heard of the close, still sells: bugs [1662](bugs/bug-1662-failover-stall-accepted-listed-tickets.md) and [1663](bugs/bug-1663-standby-sells-after-an-unheard-close.md).
