# Bug 516: open screens kept an old state

Found by the wallet tester, a model. The Charge card said "Paid" after a refund and "Waiting" after the closing, and a withdrawn request
stayed "Unpaid".

## Cause

Dialogs were rendered once.

## Fix

`openLiveDialog` renders the Charge card and the sheets of requests and entries at each refresh. Home already polled.

## Tests

`updates.test.js`.
