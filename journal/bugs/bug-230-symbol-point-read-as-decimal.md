# Bug 230: `S/.50` was read as 0.50

Found by the platform tester, a model. It means 50 soles.

## Cause

The check for a point after a unit covered only units that end in a letter.

## Fix

A separator directly after any unit is refused, so `$.50` must now be typed as `$0.50`.

## Tests

`refuses_a_separator_directly_after_a_currency_sign`.
