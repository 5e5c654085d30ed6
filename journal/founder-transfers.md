# The founder's transfers in a statement

## Problem

A founder without a vendor identity can spend takings that top-ups paid. Settlement needs to know how much it has spent, for the commission, and whom it has paid since a batch.
It inferred both from the accounts' totals, and four patches each left a wrong amount (2644, 2650, 2810, 2811; then 2741 and 2930). Two different logs have the same totals, so no formula is exact.

## Options

| Option | Result |
| --- | --- |
| Pay top-up takings only at the close | Exact, but it lowers honest stalls' nightly payments, and does not fix the commission. |
| Withhold from every possible recipient | A bystander bears it, as in 2810. |
| A total per payee in the state | A new ledger rule. |
| The whole log in the file | Its size follows the sales, although few founders spend anything. |
| **The founder's applied transfers, each with a Merkle proof** | Chosen. |

The list is outside the signed statement, where release 0.5.0 ignores it. It needs no signature: each record is proven, and the list is whole exactly if it sums to the founder's
spent total, so it includes the refunds. A founder that strips it gets the estimate from the totals, unless another copy of that log has it.

## Second design: net flows

The first version withheld from each recipient its gross receipts, up to the founder's overpayment. That brought 2811 back as 3200. Each patch had taken *any* overpayment for spent takings,
and none had defined the amount that members owe. [The advance](../docs/protocol/settlement.md#the-founders-advance) does, and the overpayment only limits it.

| Option | Result |
| --- | --- |
| Subtract each recipient's refunds | Fixes the script of 3200. A member still bears a refund if it pays the value back, or if the founder paid it from a top-up or a new sale. |
| Derive the advance from the fall of the takings | Members would bear disputed draws and charge-backs too. |
| **List the members' transfers too, and follow the net flows** | Chosen. It also follows forwarded value, which was the rest of 2741. |

`takings_model.rs` runs random top-ups, payments, sales, refunds and batches against a model that reads no statement, and takes the advance from the fall of the takings. The first version
fails it with and without the list. Its seed 1712 found a fault in the new code: the advance against a batch of release 0.5 was ignored if the founder had nothing left. Both modes now pass 10,000 seeds.

## Without the list

The totals give only lower bounds on the advance and on each member's share. The rest was paid, and shown as the founder's overpayment (2741).

| Option | Result |
| --- | --- |
| Refuse the final batch | One stall would stop everybody's payout. |
| Reserve the rest once, from the members that have gained | If the guess is wrong, the real recipient is paid, and a later list releases the bystander too. |
| **Reserve it from every member, up to all that it has received** | Chosen. Unlike 2810, nobody bears it: a later batch with the list pays it. |

The model now requires that members' unpaid balances cover the advance, both before and after a second final batch with the list. Its seed 208 refuted two assumptions.
The estimate of the founder's spending is no upper bound, so takings were paid as its own unspent top-ups, without commission; that commission is reserved too. And the totals do not give the
advance exactly, because a member's refund looks like one from the takings.

## Conservation per stall

Bugs 3330 and 3331 each paid a stall's money twice, because the advance was only inferred from flows, and taken from lines that span stalls.

| Option | Result |
| --- | --- |
| Never pay a stall more than it took in | Members would bear the refunds of paid sales, which is 3200. |
| Correct the two inferences | The next wrong one would pay twice again. |
| **Also bound the advance from below by the fall of the takings, less all refunds and refused draws, and take it only from balances in that stall** | Chosen. A wrong inference can now cost at most the stall's refunds and refused draws, and the batch shows that as overpaid. |

The model now also pays sales from receipts, and pays two stalls with the same members in one journal. Its first oracle, that they are paid no more together than each alone, was
wrong: a founder's lines offset each other, which moves the last paying batch. It now checks the bound above.

## Third design: no step takes anything back

Members first bore every advance, and founders with other income then took theirs back. Reserves came from the first pass, with a correction for a founder that is also a member.
Both depended on what earlier final batches had paid, so a repeated command could pay more (3620, 3621).

| Option | Result |
| --- | --- |
| Write no batch if the inputs are equal | Hides the repetition. Any further file would still release the reserve. |
| Ignore what members were paid | An advance could land on a member that is paid already, while another holds the value. |
| **Start from nothing, and let members bear only a founder's deficit over all its lines. Compute reserves in the same way from upper bounds.** | Chosen. Each step only adds, and never uses value that the batch pays. |

A new random test pays two stalls with every order of late lists, and compares the total with a single final batch. With only that change, 23 of 400 seeds differed.

| Cause | Change |
| --- | --- |
| With the list, one stall took the unpaid balance that a member held for the other. | An advance is first taken from what the last final batch held back for that stall. |
| A founder's paid top-up turned out to be takings, and its balance could no longer bear an advance. | Its unpaid takings count too. |
| With refunds and two founders, the total depends on which of several recipients bears an advance. | None. The first oracle was wrong; such runs must stay within the refunds. |

It then passed 1,500 seeds. Two founders that have paid each other can need one pass per minor unit of those payments, as in the second design.

## Cost

An export of such a stall reads its log backwards until the founder's transfers sum to that total. If one is no refund, it reads the whole log, and lists up to 4,096 transfers of other accounts.
A founder that has spent nothing adds no read and no byte.

## Evidence

On real processes, before and after: the recipient of 2741 got 5.00 and 0.00, and a founder with 40 refunds 54.00 and 59.00.
