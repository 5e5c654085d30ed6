# Bug 529: the purchase form refuses money that the customer has

Found by a tester of the fixes, a model. It omits a balance at a stall that the customer left, and value refunded during a sleep.

## Cause

`checkFunds` read `spendable` of a closed or stale account, and its verdict was final. The pay form did the same, and the code preview
also counted nothing for a closed account.

## Fix

The preview has `spendable_balance`, which counts an account that the purchase reopens. The purchase form wakes the node, and keeps its
hint current. Both forms refuse for lack of funds only after a barrier. If that fails, the purchase form leaves the verdict to the node
(bug 510), because a purchase lapses. A transfer does not lapse, so the pay form then refuses by the last known balance.

A first attempt left every verdict to the node. A node that was not current then showed a failed purchase in place of the form's message.

## Cost

A true refusal takes one ordering, and up to 3 s out of range. A device that has deleted a stall knows no balance there, so its form
counts only the tickets.

## Tests

In `retries.test.js`: "the purchase form counts the balance of an account that it reopens". In `funds.test.js`: "the purchase form counts
a refund that became final after the customer's sleep" and "leave", "a purchase from a refund that has not arrived yet is pending, and
then paid", and "the pay form counts a payment that is final and has not arrived yet".
