# Relays for a customer whose direct link fails

A node takes a member that it has heard for a neighbor. That is wrong if the link works in one direction, and on `shared_unicast` for ten minutes after it is lost. A customer with a ledger then
could not pay although another customer heard everyone (bugs 3580, 3581 and 3705).

## Design

Unanswered attempts are the only evidence, so three messages avoid the direct link once earlier ones have failed: a customer's seventh and later clock queries, a voter's replies to those, and every second carry
request from the fourth. They follow a known path through a relay, and are otherwise flooded. On a saturated or overloaded channel they are routed as usual, because there most attempts fail by congestion.
Members that are no customers are unchanged.

## Measurements

`tests/recovery/relayed_customers.rs` in the simulator, with 20% loss. Each cell covers 72 payments: eight seeds, with 1 staff device and 2 customers, 4 and 2, and 4 and 14. It counts those without a result after 50 s.

| Medium | Lost direction | Before | Customer's messages only | Replies too, always flooded | Final | Final medians |
| --- | --- | --- | --- | --- | --- | --- |
| Broadcast | Both | 1 | 0 | 1 | 0 | 4.8 to 6.2 s |
| Broadcast | To the staff | 53 | 0 | 0 | 0 | 3.6 to 6.2 s |
| Broadcast | From the staff | 48 | 45 | 0 | 0 | 3.0 to 3.6 s |
| Unicast | Both | 6 | 0 | 0 | 0 | 2.6 to 3.4 s |
| Unicast | To the staff | 72 | 0 | 0 | 0 | 3.8 to 4.6 s |
| Unicast | From the staff | 51 | 45 | 0 | 0 | 2.6 to 3.6 s |
| Shared unicast | Both | 31 | 2 | 1 | 3 | 3.4 to 9.2 s |
| Shared unicast | To the staff | 72 | 0 | 1 | 1 | 8.2 to 15.2 s |
| Shared unicast | From the staff | 53 | 45 | 0 | 1 | 2.8 to 6.4 s |

The last two columns also include the changes for bug 3740. They precede the fix of [bug 3802](bugs/bug-3802-relayed-customer-gets-no-result.md), which removes most of the remaining timeouts.

## Failed attempts

| Attempt | Result |
| --- | --- |
| Always flood the reply | A flood has one copy per hop, and a path two. A customer five hops along a line had no result after 70 s, which failed `a_customer_behind_idle_customers_learns_of_its_payments`. |
| With a known path, route the message as usual | On `shared_unicast` the directory prefers the direct link to that path. With 14 customers, 5 of 24 payments timed out, against 1. |
