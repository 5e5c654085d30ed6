# Bug 520: activity rows were incomplete

Found by the wallet tester, a model. Pending rows lacked amount, party or memo, an own decline had no row, a memo like a price reference was
hidden, another's top-up looked own, and the first of 33 refunded payments looked unrefunded.

## Cause

Rows used only what the submission or entry holds, and an account keeps 32 refund totals.

## Fix

The wallet fetches the request or payment that a row refers to, and sums the refunds from the entries where the node omits the total.

## Tests

`activity.test.js`.
