# Bug 264: after a restore from before the first visit to a stall, the wallet paid twice with no question

- **Found by** the clients tester, a model. The response to a purchase of 9.00 was lost, the store was restored, and a new form made it 18.00.
  The tester also suspected a wiped store that is `joining`, and a gap in the account's history.
- **Cause.** The wallet guessed from the status whether the history was complete. An unknown group, a joining store and a page that stopped
  at a gap or after 100 entries all counted as "no earlier payment".
- **Fix.** The node decides. `GET …/submitted-entries` returns what the account submitted, across gaps that hide none of it, or fails with
  `log_unavailable`. A group without a store fails in that way if its rollback counter exists, or a ticket's usage is unknown. The purchase form
  then joins the stall, for which `POST /v1/join` also takes a price code. A form waits up to 5 s for the history, and then asks.
- **Cost.** One route. A purchase at a lost or deleted stall waits for the history, and out of range takes one more tap. A form reads the
  account's whole history if it has no like payment.
- **Tests.** In `retries.test.js`: "after a restore from before the first visit", "a wiped store asks while the stall is out of range",
  "a payment is named behind a gap in the history", and, against needless questions, "a restored device's first purchase at a stall gets no
  question". "A price code that a deleted store paid" now answers the question out of range, so that it still reaches the node's own guard.
