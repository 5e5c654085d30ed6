# Expenses, sleeping phones and continuations

## Problem

A tester, a model, used kitties as friends would. After 16 splits among six every balance read 0.00, because a share counted only once its debtor paid it.
With one or two of six phones awake, 0 of 12 expenses became final and nobody else saw them. When two of five went home without notice, the rest could never
pay or dissolve, and a stuck payment that they typed into a new group counted twice after a revival. The rules are in docs/protocol/kitties.md.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are an expense's shares? | In the open requests, with a side table for the tag, guests and declines. Paying, declining and their views are unchanged. | A table of its own needs a second lookup in each of those paths. The cost of the choice is a second copy of the memo. |
| Does `payments` include shares? | No. A statement has `debts` beside it, and `settle` points to `huddle debts`. | Settlement pays on signatures, and guests have no account id. |
| How does a group name its predecessor? | In the genesis salt: a generation and 88 bits of the first group's id. It is atomic with the founding, and needs no new field. | An entry leaves an orphan group after a crash between the two steps. Naming the predecessor would split the sum for a member who missed one generation. |
| How does a node know that an original is applied? | It searches the old log from the position at which the entry was pending. A statement knows open expenses by tag, and otherwise only whether the nonce is consumed. | Keeping each account's last 64 tags adds 30 kB to a snapshot of 80 members. "The copy counts until the nonce is consumed" silently drops an entry that is rejected. |
| Is a copy in its group's statement? | No, so that two statements can be added by hand. | |
| Are unordered events enough to exchange entries? | No. They are read too, but a member without a vote has none, and a voter's die with its voter id. | |
| May a holder submit an absent member's `Resume`? | Yes. The roster grows only while its live voters are a quorum of the result. | I first planned a check in the holder, which that rule makes needless. |

## Results

Six engines, two awake at a time, one swapped every 5 s, with 12 expenses: after each step both awake phones show every expense so far. That holds when the others
are out of range, paused, killed or asleep (`every_phone_sees_every_expense_although_only_two_are_ever_awake`).

The exchange by itself, against the same build without it (`huddle-bench sim`, dev profile):

| Scenario | Seed | Messages | Airtime, without and with | Other figures, without and with |
| --- | --- | --- | --- | --- |
| `kitty` | 9101 | 0 in a like engine test | 0.012, 0.012 | Equal latencies |
| `pocketed`, first budget | 9101 | 111 | 0.689, 0.685 | p99 2,649 and 1,735 ms; holders submitted 44 runs |
| `partitions` for 150 s, first budget | 9101 | 1,124 | 0.432, 0.478 | Longest stall 2.6 and 3.8 s |
| `partitions` for 85 s | 9111 | 181 | 0.384, 0.414 | Longest stall 3.6 and 3.6 s; backlog 11.9 and 10.1 s |
| | 9112 | 217 | 0.431, 0.428 | 2.7 and 5.1 s; 8.4 and 11.9 s |
| | 9113 | 173 | 0.454, 0.407 | 4.6 and 4.9 s; 12.7 and 11.1 s |

The first budget was a tenth of the group's airtime at any size. It cost 80 partitioned members 4.6 points of airtime, so it now shrinks above 8 neighbors.
The remaining differences have both signs, and three seeds cannot exclude a small cost. The gain in `pocketed` is one seed.

The device simulation's `debts` oracle passed 1,864 seeds with 580 continuations, and found bug 1142 in about 2,500 others. With copies that always count, it failed 7 of 64 seeds.

## Not done

- The ledger accepts a closed account's decline, and the engine refuses to submit it. It would have to wake a node that has left, and keep that request from withdrawal.
- If a restored store signs other entries with the same nonces, a holder keeps the first chain until the ledger decides. The provisional views differ meanwhile ([1664](bugs/bug-1664-provisional-views-differ-after-a-restore.md)).
- Carried entries never leave the state. Each commit clones the open requests, which may now be 4,096 more; that is not measured.
- Only hosts invite. While all are away, the others can add a guest or continue in a new group.
