# Why payments to newcomers stayed unfinished

At [full size](where-the-time-goes.md), 65 accepted transfers in two peak groups and one in a kitty were never reported final. The shards' results show where they lie.

- In each peak group they fall into one window, of 24 s and of 10 s, among 52 transfers that were refused as `unknown_account`. The five slowest of each window went to one
  member that had begun to join at least 5 s before. Its payers' later transfers became final.
- A payer that is current refuses such a transfer at once. One that lags accepts it, and withdraws it with that reason once it can judge. That is by reading: the run did not
  record reasons ([bug 3500](bugs/bug-3500-site-omits-why-a-payment-is-unfinished.md)). All balances of running members matched the closing statements.

So the fault is that a `Join` took 15 to 30 s.

## Failed: pacing carry retries by the senders in range

A request's retry waits as if all members retried at once, which took up to 8 s in a quiet kitty. The guess was that lost requests delay the joins. The attempt divided the airtime
among the senders whose requests were overheard in the last 10 s, and doubled that count with each retry.

The simulation had four kitties of 40 and eight of 10 on 3 Mbit/s with contention, 40% loss of which 0.7 hits all receivers, and 40 arrivals per run. Times are in seconds.

| Seeds 1 to 4 | Before | The attempt |
| --- | --- | --- |
| Mean time until an arrival's first payment is final at either party | 5.5, 6.0, 4.9, 5.3 | 4.8, 5.8, 5.4, 5.7 |
| Slowest arrival | 26, 25, 23, 19 | 18, 22, 18, 25 |
| p99 of all payments | 9.0, 9.3, 7.3, 7.6 | 5.9, 5.5, 15, 12 |

The first two seeds looked like a gain, and the others removed it. It is not in the code. Ending the backoff whenever any member is heard gained nothing on two seeds either.

## The cause

A trace of the eight slowest arrivals showed three that had lost their requests, and five that sent none for 9 to 17 s. A newcomer sends its `Join` only once it has the
ledger, or the pinned roster with its payee. So a slow join is mostly a slow catch-up, as in [bug 3240](bugs/bug-3240-stream-starves-on-a-fast-channel.md).
