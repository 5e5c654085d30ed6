# Bug 490: a distant customer with many pending payments waited for good

**Found by** a developer, a model, in a simulated stall of two hops, where 192 of 415 transfers were pending 900 s after the load.

**How it showed.** On real processes, a customer that heard four voters only through another customer submitted 25 transfers. All were pending after 130 s,
in 3 of 3 runs. In range they took 1.3 s.

**Cause.** A carry request is relayed only after three unanswered broadcasts. With three or more voters and more entries than one request holds, a pipelined
request followed each retry, and reset that count.

**Fix.** The sender also counts its retries from one nonce. That count selects only the routing, so the retry intervals are unchanged.

**Result.** The 25 transfers applied in 31 to 35 s, and the simulated stall drained. `busy_stall` and `walk_up` had the same latencies and airtime as in 0.4.0.
The p99 of a partitioned stall changed by -1.6 to +3.1 s on four seeds, from 20 to 24 s.

**Limit.** Each batch still waits for three broadcasts, so a distant customer that keeps paying can fall behind. With 16 members over two hops, 5 transfers/s and wiped stores,
two of four seeds had transfers pending 60 s after the load, and one of them rejected 19.
A later build left 93 and 155 pending on two of those seeds, and the latter run rejected 31. All 31 failed on the payer's node as `lapsed`, and none as `draw_overlap` or
`insufficient_funds`, so they are not bug 558. In that run two of the four voters were still `catching_up` with an empty log at the end, and the stall had stopped for 80 s.
Why they did not catch up was not examined.

**Test.** `pipelined_requests_do_not_reset_the_retry_count_of_unanswered_entries`.

**Still open.** Customers now hold no ledger by default and need a till in range, so only those that join with a ledger are affected. In that stall, seeds 1 to 4 now leave nothing pending and reject nothing,
with or without three wiped stores. But p99 was 22 to 53 s in all eight runs, and distant customers stay behind once the stall is idle.

## Traced delays

| Cause | Fix |
| --- | --- |
| A member that hears no voter syncs at most every 9 to 12 s, so that such members do not fill the channel. Only a sync brings a customer its result. | A customer with a pending request syncs after the usual second. |
| Each request still waited for three unanswered broadcasts. | A customer that has heard no voter of an active group routes two of three requests, the first included. |

| Seeds 1 to 12, three wiped stores, simulated | Median p99 | Median airtime |
| --- | --- | --- |
| `da87f10c`, on 32 seeds | 37 s | 36% |
| Only the sync | 19 s | 36% |
| Only the routing, for three of four requests | 24 s | 42% |
| Both | 9.8 s | 45% |
| Both, for two of three requests, on 8 seeds. Kept. | 9.6 s | 44% |
| Failed: requests are also routed while the group is far ahead | 10.5 s | 45% |

**What remains.**

- A distant customer mostly gets a checkpoint, which skips its own records. It then asks for them, and its nearest neighbors lack them too. On seed 5 the payee saw a payment after 3.6 s, and the payer after 12.8.
- A distant customer that has lost its store needs its whole history, which customers do not keep. On seed 10 its 43 payments lapsed.
- An idle customer that hears no voter stops sending, so it stays behind until it pays again.

**Tests.** `customers_with_a_ledger_pay_within_20_s_over_two_hops` passes. `customers_with_a_ledger_pay_within_seconds_over_two_hops_after_wiped_stores` allows 10 s on 16 seeds, and is expected to fail.
