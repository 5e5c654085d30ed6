# Bug 515: a Windows-1252 file with `£12.50` was refused

Found by the platform tester, a model. The amount read `Ł12.50`.

## Cause

The detector scores letters, and a currency sign is a letter in other code pages.

## Fix

The detector gets the currency's country as its hint, and only the cells without digits. The hint alone fixed `£`, but still read `12,50 €` with a no-break space as Cyrillic.

## Tests

`code_pages_give_the_original_text_and_ambiguous_text_needs_the_encoding`, since bug 554 removed the detector.
