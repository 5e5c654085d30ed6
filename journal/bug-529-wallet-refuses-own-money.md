# Bug 529: the purchase form refuses money that the customer has

Found by a tester of the fixes, a model. It omits a balance at a stall that the customer left, and value refunded during a sleep.

## Cause

`checkFunds` reads `spendable` of a closed or stale account.

## Fix

Open; none was tried yet. The form should wake the node, and count the final balance of an account that the purchase reopens.

## Test

In `retries.test.js`: "expected failure: the purchase form counts the balance of an account that it reopens".
