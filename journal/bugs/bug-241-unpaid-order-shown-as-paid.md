# Bug 241: an unpaid order showed the earlier order's green card

Found by a tester of the fixes, a model. No release had it.

## Cause

The fix of bug 212 ignored every purchase that failed as `already_paid`.

## Fix

Such a purchase keeps its red card if no sale has its price code.

With a code whose customers join, a second order of a pending amount and without a price code still counts as a retry, and its card passed for the payment of both.
The card now says that they count as one. Refusing the second form was tried first, and left a customer that had only retried without the card of its purchase.

A client that marks the second one as a further order gets `purchase_pending`. The node had dropped that flag, and merged the two.

## Test

In `retries.test.js`: "a price code that was not paid does not show an earlier order's card" and "with a code whose customers join, the card says that two orders of one amount count as one".
In the device simulation: `further_order_with_the_ledger_code_is_refused_while_a_purchase_is_pending`.
