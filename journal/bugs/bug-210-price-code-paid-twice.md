# Bug 210: one price code was paid twice

Found by the wallet tester, a model. A pending purchase became final while its code's second form was open, and Pay made a second order. The
vendor's card showed only the first payer.

## Cause

The check for a repeat ran once, when the form opened. Nothing checked a second customer, which has no ledger before it pays.

## Fix

The form checks when it is sent. A like purchase that is pending is shown instead of submitted again, since it could become final between
the check and the submission. A final one needs a ticked box.

The ledger rejects another account's payment as `price_code_paid`, so the result has a position and the draw returns with the usual
evidence. The rule starts with the item `TrackPriceCodes`, which the voter that carries a stall's first price payment puts before it. No
older journal holds that item, so all replay as before.

The till could instead have declined to carry the purchase. The customer would then wait for the deadline, two voters could each carry
one of two concurrent payments, and a voter with a gap in its log could not tell.

## Cost

The snapshot grows by about 7 bytes per code, and holds the last 256. Release 0.3.0 cannot read a stall's events or files from the item on.

## Second fix, in version 5

The ledger held the last 256 codes, so an older one could be paid again, and the first payer could always pay again. A reference now holds the log's
length at its creation. The ledger rejects every second payment, and rejects a code as expired once it has dropped one that is no older
([design](../entry-intent.md#price-codes)). `TrackPriceCodes` has no effect in version 5. Older groups are archives and take no payment.

## Tests

`retries.test.js` and `updates.test.js`; `second_customer_cannot_pay_a_paid_price_code` on real nodes;
`exactly_one_of_concurrent_customers_pays_a_price_code` with 1, 4 and 7 voters and 20% loss;
`second_payer_of_a_price_code_is_rejected_after_any_number_of_later_codes`, `random_history_pays_each_code_at_most_once_and_refuses_no_recent_one`.
