# Bug 240: after a restore the wallet paid a price code twice

Found by a tester of the fixes, a model. No release had it.

## Cause

The fix of bug 210 found earlier payments by their submission, which a restored store lacks.

## Fix

An own sale with no submission counts by its amount and reference.

## Test

In `retries.test.js`: "a price code that a lost store paid is named after the restore".
