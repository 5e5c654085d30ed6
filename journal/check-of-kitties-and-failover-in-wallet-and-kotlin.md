# Check of kitties and till failover, in the wallet and in Kotlin

A model that wrote none of these features used them on real processes, on the radio emulator with 20% loss. Each Kotlin device was its own JVM. A device was
killed or paused at random, without notice. The driver computed the expected amounts from what it had entered.

| Part | Steps | Wallet | Kotlin |
| --- | --- | --- | --- |
| Failover | Two or three staff devices lose the till twice, and also a second device. New customers pay the printed code and price codes. The wallet run refunds a failover sale from the returned till, and compares every screen's takings. The Kotlin run repeats each id after a kill, and settles with a challenge. | 4 of 4 runs right | 6 of 6 |
| Time to a paid order after the loss | | 2.8 to 3.4 s | 0.6 to 2.8 s |
| Kitty of six | Splits with guests and payments under faults; two phones awake; the holder restarts; the group orders an absent author's entries; three continue; the old group revives. In two wallet runs, two members found a continuation each. | 4 of 4 | 4 of 5 |
| Cancelling pending expenses | As above, with declines and withdrawals before the expense is final, and a comparison with each statement | [Bug 1691](bugs/bug-1691-cancelled-pending-expense-counts-in-statement.md) | 6 of 6 after its fix |
| `exportStatement`, `blockTicket`, `storeBlockList` | Valid and invalid input, a block at a closed stall, and `settle` with and without the signed challenge | | Right; now in `BindingsTest.kt` |

## Observations

- In the one failed Kotlin run, the holder was killed just after it first showed another member's 12 pending entries, and lacked two of them after its restart. It marked the sum as provisional.
  The likely cause is that held entries are shown before their commit. With 1.5 s before the kill, 6 of 6 runs kept all.
- Each failover stall numbers its orders from 000, so one **Sales** list can have two orders of one number within a minute.
- A member that missed the continuation sees the revived group's debts without a "Not final" mark, although the others have gone on.
- A mouse click is lost if its row changes between the press and the release.

Not tried: the listed wallet faults W1 to W17 beyond their browser tests, hosted transports, and Swift.
