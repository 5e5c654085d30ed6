# Bug 237: an unclosed quote dropped rows

Found by the operator tester, a model. Three orders gave one ticket with status 0, while a valid address of two lines was refused.

## Cause

The check counted delimiters in a cell's later lines.

## Fix

A cell of several lines must stand in the file between its two quotes.

## Tests

`a_cell_of_several_lines_needs_its_closing_quote`.
