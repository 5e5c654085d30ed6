# Bug 212: a paid order showed "Not paid"

Found by the wallet tester, a model. After a retry the card was red, although the first attempt was paid.

## Cause

The card showed the newest failure, which was the retry's `already_paid`.

## Fix

The card ignores `already_paid` and `superseded`, and failures that preceded a paid order that it has shown.

## Tests

`retries.test.js`.
