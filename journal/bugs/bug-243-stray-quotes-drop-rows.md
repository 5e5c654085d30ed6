# Bug 243: two ditto marks dropped orders

Found by a tester of the fixes, a model; no release had it. Four orders gave two tickets with status 0.

## Cause

The fix of bug 237 checked only that a quote is closed, and the second mark closes the first.

## Fix

A row is also refused if, read without quotes, two of its lines are whole rows with an amount.

## Tests

`a_cell_of_several_lines_needs_its_closing_quote`.
