# Bug 528: repeating a purchase did not wake the node

Found by a tester of the fixes, a model. No release had it.

## Cause

The fix of bug 210 showed the pending purchase and sent nothing.

## Fix

The form sends `wake`.

## Test

In `retries.test.js`: "repeating a pending purchase wakes the node".
