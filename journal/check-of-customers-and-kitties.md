# Check of customers and kitties

A model that wrote none of the code drove real `huddle` processes through the command line and HTTP, recorded each answer, and compared the record with the
[customer's page](../docs/customers.md), the [operator's guide](../docs/operator-guide.md) and the [kitty page](../docs/kitties.md).
It used development builds, from before the fixes except under [Repetition](#repetition). It found bugs [1180](bugs/bug-1180-id-paid-under-both-kinds-of-code.md) and
[1181](bugs/bug-1181-pending-refund-omitted-from-debts.md), both in directed cases, and wrote their fixes, which nobody else has reviewed.

## Customers under load

Each run had 6 customers with 3 tickets each and two stalls, the second with one till, for 45 s at 10% loss. A fault followed 40% of the purchases within 150 ms:
SIGKILL, SIGSTOP, loss of range, a backup, a restore or a wipe of the data directory, or instead a top-up. Staff were killed or stopped every few seconds.
Every id was repeated at least once.

| Staff of the first stall | Purchases | Refunds | Top-ups | Faults of staff | Differences |
| --- | --- | --- | --- | --- | --- |
| 1 | 508 | 114 | 30 | 12 | 0 |
| 4 | 408 | 118 | 19 | 12 | 0 |
| 4, one restored 10 times | 399 | 143 | 21 | 16 | 0 |
| 4, one restored 7 times | 398 | 129 | 21 | 14 | 0 |
| 1, settled from receipts without its statement | 472 | 101 | 25 | 10 | 0 |
| 3, settled likewise | 619 | 124 | 35 | 15 | 0 |

| Promise | Check |
| --- | --- |
| An id pays once, and its result never changes | All answers for an id agree, and the till's sales equal the paid purchases by id, position and amount |
| Value is paid, returned or held | After healing nothing is pending, and each purchase shows its refunds |
| Settlement is exact | Each payout, each customer's leftover and each top-up's remainder equal the record and the device's display, with and without receipts |

Every purchase in these runs was paid. Five earlier runs failed on errors of the checker. In a sixth, a till
received a SIGHUP that the test did not send while another was restored, and the stall had no quorum. It was repeated with its seed, as row 3.

Directed cases, run once each: an id under both kinds of code (5 orders), a second device with the key, a moved backup with a top-up, block and reissue,
a sole till restored from a backup, a lost till with stale staff and `stall reopen`, and a dissolution during 30 purchases. Their settlements were exact.

## Kitties

Four seeded runs had 5 members and 18 payments or expenses each, 7 of them without a quorum. Each went through declines, restarts, a continuation, the old group's
revival, payments of shares and both dissolutions; two also restored a backup from before the continuation. All 214 comparisons of `debts` with a model agreed within 12 s,
as did the sum of the statements. One run was repeated after an error of the checker. No pending amount changed a final balance or raised a spendable one.

Directed cases with 4 members: a pending share payment, decline, withdrawal, refund, repayment and payment beyond the credit limit; sleeping phones; two sibling
continuations; a wiped and a restored author; and an id repeated in the new group.

## Repetition

After these fixes and those of bugs 1210 and 1212, the load also had second attempts, a 10 s deadline and 30 price codes that customers competed for.

| Staff of the first stall | Purchases | Paid | Rejected | Withdrawn | Differences in amounts |
| --- | --- | --- | --- | --- | --- |
| 1 | 478 | 359 | 110 | 9 | 0 |
| 1, settled from receipts | 446 | 318 | 109 | 19 | 0 |
| 4, one restored 8 times | 384 | 284 | 97 | 3 | 0 |

**In the last row `settle` exited with 3 instead of 0, and the checker did not record the cause.** Three more runs of that seed exited with 0. The checker saves a
statement on another device as soon as `dissolve` returns, and in a separate trial 2 of 18 such statements were still `NOT CLOSED`. That is the likely cause, but is not proven.
A fifth kitty run agreed in all 55 comparisons.

## Seen and left

- A second device with only the key gets a purchase's first result, but not its later refund, although `wake` says that it has all refunds. The paying device gets it.
- A moved backup that repeats an id which the old device paid from a top-up gets `ticket_exhausted` if the remainder does not cover it. Nothing is paid twice.
- A member of only the revived old group sees its debts as final. It cannot know that a share was declined or withdrawn in the continuation.

## Not tried

Power loss, full disks, clock changes, unicast and multicast, late sales, a roster change during
purchases other than by a restore, guests and weights, a third generation of a kitty, the wallet, and Kotlin.
