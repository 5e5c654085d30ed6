# Bug 241: an unpaid order showed the earlier order's green card

Found by a tester of the fixes, a model. No release had it.

## Cause

The fix of bug 212 ignored every purchase that failed as `already_paid`.

## Fix

Such a purchase keeps its red card if no sale has its price code. Two orders with no price code still count as one.

## Test

In `retries.test.js`: "a price code that was not paid does not show an earlier order's card".
