# Check of the wallet, and of payments with a join or a wake

A model that wrote none of the code tested the release build of `b916d4b0` on real processes, at load averages of 60 to 240 on 32 cores. It found bugs
[1460](bugs/bug-1460-removed-visit-pays-twice.md), [1461](bugs/bug-1461-removed-visit-hides-funds.md), [1462](bugs/bug-1462-repeat-check-reads-100-purchases.md)
and [1463](bugs/bug-1463-fullwidth-comma-merges-guests.md), all in the wallet.

## Wallet

Seventeen directed cases ran once each in Chromium, and the tester read their screens. Three ended early on errors of the script; two of those were rewritten, and count again.

| User | Cases |
| --- | --- |
| Customer without a ledger, 13 | Lost responses, second attempts and further orders, another customer's price code, top-ups out of range, unseen refunds, removed and dissolved stalls |
| Kitty member, 4 | Guests, paid, refunded and withdrawn shares, cash repayments, a split repeated after a restore, entries typed again in a continuation |

## Payments with a join or a wake

Four members or six customers each left or slept, and then sent one to three payments with the join or wake, or just before it. Most attempts were followed within 1.5 s by SIGKILL, SIGSTOP,
a backup, a restore, a wipe, a sleep or a leave. In a kitty, the key or a backup also moved to a second device. Every id was repeated until it had a result, and some again later.
Nine other members or four tills were killed or paused every 3 to 17 s. Runs took 90 or 120 s at 10% loss; two had idle periods of 65 s and no other load.

| Group | Runs | Ids with a join or wake | Paid ids, with the other load | Violations |
| --- | --- | --- | --- | --- |
| Kitty, 0 to 30 other payments/s | 8 | 970 | 8,075 | 0 |
| Stall, customers with a ledger | 3 | 308 | 280 | 0 |
| Stall, customers without one | 2 | 135 | 133 | 0 |

The checker required that an id is paid at most once, that each answer agrees with the log, and that an acknowledged id is paid unless an answer says otherwise. It also compared logs, balances
and tickets' values, and looked for fork proofs. After a wake without a fault, a current status had to include every earlier result (P2). The checker had no mutation test.

It reported these, none of them a new violation:

- In the first two runs with a ledger, the script did not add a wiped customer's ticket again, so eight customers stopped early. The third run did.
- Two nodes in two runs exited during SIGSTOP, at the moment when the shell that had started them ended. SIGHUP to an orphaned process group is the likely cause; the exit status was not recorded. No later run had it.
- One id was withdrawn, and then paid when a moved backup repeated it. That is bug 134.
- Two restored members still read `catching_up` 8 s after their last join or wake, while they fetched the log. That is bug 120.

## Seen and left

- A customer with a ledger restores a backup that holds a pending purchase, which was paid and shown since. Its next purchase is rejected as `earlier_purchase_applied`. 21 of 308 ids had that reason. Nothing is charged.
- `leave` withdraws a visit's waiting purchase as `lapsed`, which the wallet words as "The stall did not answer in time".
- The recipient of a cash repayment reads "Your share of 10.00 EUR paid by Ben", with a **Pay** button.
- Once the old group has revived, a payment that is typed again in its continuation gets no warning.
- A guest who is entered twice gets the ledger's general error about distinct participants and weights.

**Not tried:** Kotlin, power loss, two devices of one key that run at once, and transports other than the radio emulator.
