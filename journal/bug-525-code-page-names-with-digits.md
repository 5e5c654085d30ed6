# Bug 525: names with a digit were garbled

Found by a tester of the fixes, a model; no release had it. `Шашлычная 1` was issued in Latin letters.

## Cause

The fix of bug 515 hid every cell with a digit from the detector.

## Fix

It hides only cells with at most three bytes of text.

## Tests

`a_currency_selects_the_code_page_only_of_text_that_has_several_readings`.
