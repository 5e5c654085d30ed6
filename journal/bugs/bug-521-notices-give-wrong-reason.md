# Bug 521: notices gave a wrong reason, or none

Found by the wallet tester, a model. "Catching up" named nobody, unpaid requests got no warning, a new link in an old tab stayed invalid,
the live page missed a sleeping group, and a fourth full refund vanished.

## Cause

Five separate omissions. The API also did not report returns beyond a ticket's offset limit.

## Fix

Each has its text, a new token reloads the page, and `TicketView.unspendable` gives the amount due at settlement.

## Tests

`notices.test.js`, `taps.test.js` and `funds.test.js`.
