# Bug 223: a total row was issued as a ticket

Found by the platform tester, a model. `Total Result,100` after three orders doubled the amount issued.

## Cause

Only nine exact labels, or a sparse last row, counted as a total.

## Fix

A row is also refused if it sums adjacent rows and contains a word for a total, or is last and sums three or more rows. No list of words covers every language, so the second rule needs none. Its cost
is that a true last order of that amount must be moved up. A total of only two rows with an unknown label still passes, because 10, 20, 30 is a common list.

## Tests

`a_total_row_is_refused_in_any_language_and_position`.
