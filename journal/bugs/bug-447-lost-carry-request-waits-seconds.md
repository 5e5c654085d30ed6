# Bug 447: a lost carry request delays a busy customer by seconds

**Found by** the test `four_tills_carry_the_purchases_of_a_few_busy_customers`, after an unrelated change drew its runs again.

**How it showed.** The p99 was 2.3 s, against a limit of 2 s. One customer's purchases waited together.

**Cause.** All four voters lost one request, which happens about once in 600 at 20% loss. The retry waited for the request's size at 250 bytes/s, a rate meant for congestion, although the customer followed the group and saw no echo.

**Fix.** That rate applies from the second retry on. The limit by the group's share of the channel still applies to the first.

**Test.** `first_retry_follows_the_missing_echo_and_later_ones_keep_to_the_byte_rate`.

**Cost.** On a congested channel a request can be sent once more.

**What remains.** Of 16 seeds, 2 still exceeded 2 s, against 3 before. In the worse one, the channel was overestimated 3.7 times before the fix; the other was not traced.
