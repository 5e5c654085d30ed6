# Bug 1690: browser tests that depended on the machine's speed

CI failed "the stall's screen shows a late sale until staff refund it" once, and its output is lost. The first row is the likely cause: with a till paused for 1.5 or 2.5 s during **Charge**,
5 of 6 tests of late sales failed before the change, and none of 6 after it.

| Test | Cause | Change |
| --- | --- | --- |
| The three of late sales | If the till needs 1.5 s to answer **Charge**, the seller opens a failover stall and prices the order there. The test then isolates the seller, so nobody can take the payment. | The test answers `serving-stall` with the till's stall. The tests of failover cover that route. |
| The same | Their purchase lapses after 5 s, and a paused till or customer can need longer. | A purchase that has lapsed, and so paid nothing, is repeated. |
| The same, by reading | The seller's estimate of the group's clock lags by the age of a block of its join. | The outage is longer by the duration of the join. |
| "the seller refunds a late sale five minutes after…" | A seller that has not run for 3 s only warns, as documented. A pause of 2 s after a heartbeat of 1 s suffices. | The engine counts `long_pauses`. The stall is replaced only if the refund is manual and that counter is set. |
| "a price code that was not paid…", "Home says that an unanswered purchase…" | The proxy dropped datagrams above 190 bytes to hold a purchase back. After a retry of the previous purchase, the request has no key and 175 bytes, and was paid. This may be the CI failure behind [bug 606](bug-606-closed-dialog-stayed-in-the-page.md). | One limit of 150 bytes for all tests |
| "a split needs another member…" and two later tests | **The product was wrong:** [bug 1691](bug-1691-cancelled-pending-expense-counts-in-statement.md). | None |
| "a payment to a name is rejected…" | `sleep` gives up after 5 s. | `suspendVoter`, as in the other tests |
| "a second attempt… is not paid" | The awaited text belongs to the first purchase, so the till could return before the second was submitted. | It waits for two pending purchases. |
| "a payment during a partition…" and three later tests | Inferred from one failure: a voter was suspended before the partition. | It waits for six voters. A suspension just after that would still fail it. |

A failed test now prints the text of its open pages.

## Failures per run of all browser tests

The load average was 35 to 125 on 32 cores. A pause lasts up to 3 s.

| Pauses | Before | After |
| --- | --- | --- |
| None | 1, 2 | 0, 0, 0, 0 |
| Nodes and emulators, up to 6 at a time | 0 | Not run |
| The same, up to 20 at a time, each process again after 1 s | 6 | 6, with only some of these changes |
| The same, each process again after 1 to 12 s | Not run | 0, 0, 0, 0 |
| Also the browser's renderers and the test processes | Not run | 0, 0, 0 |

With 1 s between pauses, the last test files ran with each process paused most of the time. One such run exceeded 20 minutes, so the later runs used the longer interval.

## Wrong guesses

- **The purchase only needs more time.** With the repetition alone, it lapsed for 60 s on end. That led to the failover stall.
- **`wake` gives up before the refund arrives.** It waits for the stall's answer, and the tests of late sales repeat it. A late duplicate answer could end it early ([bug 1425](bug-1425-refresh-takes-an-earlier-answer.md)).
- **A notice is rendered again between the press and the release of "Refund now".** That loses a mouse click, but Playwright lost none of 500 on a button that was replaced every 200 ms. The wallet is unchanged.
