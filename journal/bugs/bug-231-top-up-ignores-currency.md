# Bug 231: `issuer top-up 500` credited 50,000 JPY

Found by the operator tester, a model. The guide's command has no `--currency`.

## Cause

The amount was parsed as euros, and a top-up held only minor units.

## Fix

A top-up's text now also holds its currency, and a node refuses one that differs from the group's. Older texts have none, and are accepted. The signed and stored forms are unchanged, since only the
operator's mistake is at stake. Making `--currency` required would have broken every documented command.

## Tests

`a_top_up_for_another_currency_is_refused`.
