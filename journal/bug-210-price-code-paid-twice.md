# Bug 210: one price code was paid twice

Found by the wallet tester, a model. A pending purchase became final while its code's second form was open, and Pay made a second order. The
vendor's card showed only the first payer.

## Cause

The check for a repeat ran once, when the form opened.

## Fix

The form checks when it is sent. A like purchase that is pending is shown instead of submitted again, since it could become final between
the check and the submission. A final one needs a ticked box. A second customer has no ledger before it pays, so it cannot be refused: the
vendor's card lists every order of the code.

## Tests

`retries.test.js` and `updates.test.js`.
`second_customer_cannot_pay_a_paid_price_code` is expected to fail.
