# Bug 518: forms accepted what could not be paid

Found by the wallet tester, a model. A sleeper paid 900.00 of 200.00, one payment was refunded twice with no quorum, and five tickets passed
for one payment.

## Cause

The forms skipped the check when not current, and knew neither pending refunds nor the limits of a draw.

## Fix

`checkFunds` and `checkRefund` read the node when the form is sent, and name the limit. The cost is that money received during a sleep can
be spent only after the catch-up. The Charge limit and the empty split were already refused.

## Tests

`funds.test.js` and `activity.test.js`.
