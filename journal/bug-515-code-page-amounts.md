# Bug 515: a Windows-1252 file with `£12.50` was refused

Found by the platform tester, a model. The amount read `Ł12.50`.

## Cause

The detector scores letters, and a currency sign is a letter in other code pages.

## Fix

The detector gets the currency's country as its hint, and only the cells without digits. The hint alone fixed `£`, but still read `12,50 €` with a no-break space as Cyrillic.

## Tests

`a_currency_selects_the_code_page_only_of_text_that_has_several_readings`.
