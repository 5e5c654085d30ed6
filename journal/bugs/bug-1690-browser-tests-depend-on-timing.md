# Bug 1690: browser tests that depended on the machine's speed

CI failed "the stall's screen shows a late sale until staff refund it" once, and its output is lost. The first row is the only failure of that test that a model could reproduce.

| Test | Cause | Change |
| --- | --- | --- |
| The three of late sales | Their purchase lapses after 5 s, and a slow till or customer needs longer. | A purchase that has lapsed, and so paid nothing, is repeated. |
| The same, by reading | The seller's estimate of the group's clock lags by the age of a block of its join. | The outage is longer by the duration of the join. |
| "the seller refunds a late sale five minutes after…" | A seller that has not run for 3 s only warns, as documented. A pause of 2 s after a heartbeat of 1 s suffices. | The engine counts `long_pauses`. The stall is replaced only if the refund is manual and that counter is set. |
| "a price code that was not paid…" | The proxy dropped datagrams above 190 bytes to hold a purchase back. After a retry of the previous purchase, the request has no key and 175 bytes, and was paid. This may be the CI failure behind [bug 606](bug-606-closed-dialog-stayed-in-the-page.md). | One limit of 150 bytes for all tests |
| "a split needs another member…" and two later tests | **The product was wrong:** [bug 1691](bug-1691-cancelled-pending-expense-counts-in-statement.md). | None |
| "a payment to a name is rejected…" | `sleep` gives up after 5 s. | `suspendVoter`, as in the other tests |

## Wrong guesses

- **`wake` gives up before the refund arrives.** It waits for the stall's answer, and the tests of late sales repeat it. A late duplicate answer can still end it early ([bug 1425](bug-1425-refresh-takes-an-earlier-answer.md)).
- **A notice is rendered again between the press and the release of "Refund now".** That loses a mouse click, but Playwright lost none of 500 on a button that was replaced every 200 ms. The wallet is unchanged.
