# Bug 525: names with a digit were garbled

Found by a tester of the fixes, a model; no release had it. `Шашлычная 1` was issued in Latin letters.

## Cause

The fix of bug 515 hid every cell with a digit from the detector.

## Fix

It hides only cells with at most three bytes of text.

## Tests

`code_pages_give_the_original_text_and_ambiguous_text_needs_the_encoding`, since bug 554 removed the detector.
