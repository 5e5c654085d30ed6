# Bug 935: a seller that was not current dissolved or left without its announced refund

- **Found by** the kitty tester, a model, on real processes. It was in no release.
- **Symptom.** `leave` on a sleeping seller, or `dissolve` directly after a restart, succeeded. Its displayed late sale stayed paid.
- **Cause.** The fix of bug 932 submits no refund until the device is current, but accepted the request anyway.
- **Fix.** Both fail with the retryable `not_caught_up` while a displayed sale has no refund. Out of range, staff first accept or refund the sale.
- **Test.** `seller_with_a_displayed_sale_dissolves_or_leaves_the_stall_only_once_it_is_current`.
