# Bug 960: queued retries delayed a busy customer's purchases by seconds

- **Found by** `four_tills_carry_the_purchases_of_a_few_busy_customers`, whose seed 2 had a p99 of 3,068 ms against 2,000 once version 5 drew its run again.
- **Cause.** A customer's timeout ran while its request waited for a grant. The retry, which holds all entries that are not final, then queued behind that
  request and ahead of newer entries, whose timeouts added further retries. One customer got a grant per second, mostly for entries that were already
  ordered, and its purchases took 4 s while the median was 0.5 s. Release 0.4.1 has the same code.
- **Fix.** A customer whose requests have backup carriers builds a retry only when the link grants a message. The same rule was not tried for other members.

| Build | p99 on seeds 1 to 12, simulated | Over 2 s |
| --- | --- | --- |
| 0.4.1 | 0.9 to 2.8 s | Seed 11 |
| Before the fix | 0.9 to 3.1 s | Seeds 2 and 12 |
| Retries wait for the grant. Kept. | 1.3 s on seed 2; the same figures on the other 11 | Seed 12 (2.2 s) |
| All requests wait for the grant. Dropped. | 1.0 to 2.1 s | Seeds 5 and 12 |

**Wrong guess.** That the spare repair symbols or the dormancy of customers caused it. Neither was changed.

**What remains.** Seed 12, and seed 11 of 0.4.1, fail differently: all customers are slow in the first seconds of the load. That cause was not traced.
