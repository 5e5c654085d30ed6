# Bug 247: after a restore a form repeated an unconfirmed payment with no question

- **Found by** the clients tester, a model. The response to a payment of 60.00 was lost, the store was restored, and a new form paid again.
- **Cause.** The fix of bug 240 recognized an entry with no submission only if it was a sale. The check also took a history that the
  node had yet to fetch for an empty one.
- **Fix.** Every own entry with no submission counts by its kind, amount and party. While a restored store has not caught up, a form
  waits for a barrier, and then asks for **I have not sent this before**.
- **Cost.** Out of range, such a form takes 3 s and one more tap.
- **Test.** In `retries.test.js`: "after a restore each form names the attempt of the lost store", and "a restored device that has not
  caught up asks before it pays".
