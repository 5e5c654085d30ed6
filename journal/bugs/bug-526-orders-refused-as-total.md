# Bug 526: ordinary orders were refused as a total

Found by a tester of the fixes, a model; no release had it. A list for "Summer Fest" at one price could not be issued.

## Cause

The fix of bug 223 matched parts of words, and took a single row for a sum.

## Fix

It matches whole words that the adjacent row lacks. A sparse row that is not the last must sum three or more.

## Tests

`orders_that_happen_to_sum_their_neighbors_are_issued`.
