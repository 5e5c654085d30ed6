# Bug 277: an earlier payment to the cheat moved a dispute to the takings

- **Found by** a tester of the fix of bug 270, a model. The bug was in no release.
- **Symptom.** An accomplice paid a cheat 30.00 of valid value. The cheat bought with it, and then paid the accomplice 30.00 that was drawn twice.
  The vendor got 50.00 of 80.00 and the accomplice 30.00, with exit status 0.
- **Cause.** The fix of bug 270 netted opposite payments in any order. The protocol document said so, but the operator guide promises that a dispute is withheld from
  the payments that it may have funded before the takings, and this payment's own record holds the double draw.
- **Fix.** What the payments of an account with refused draws drew from tickets is netted only against refunds and later payments in the other direction.
- **Rejected.** No netting, or netting of later payments only for all accounts: an honest customer who returned a payment, or got its own valid money back,
  would bear the dispute again (bug 270).
- **Failed attempt.** The first version read only the draw of a plain transfer. It passed its test and failed on real processes, which pay with a purchase.
- **Cost.** An honest lender whom the cheat repays with a double draw bears it, like any other payee of that value. A record holds a cumulative range, so a payment
  that drew only a part of its amount can count as drawn in full.
- **Limit.** A repayment that holds no draw is still netted, for example if a third account pays the double draw to the borrower. The statement omits the sales, so it
  does not show whether that value funded the repayment or the purchase. The vendor then loses as much as by a direct purchase with the copied ticket.
- **Test.** `only_a_later_opposite_payment_cancels_a_payment_with_a_double_draw`. The limit is an expected failure:
  `double_draw_that_a_third_account_repays_to_a_lender_does_not_reduce_the_takings`.

## Closed in version 5

Ticket value pays only the takings, so no customer can receive a double draw. In an older group or one whose ticket holders vote, `settle`
[chooses no bearer](../settlement-evidence.md#who-bears-a-double-draw) and exits with 3. The code and the tests named above are deleted.

- **Tests.** `double_draw_that_repays_a_lender_is_rejected_or_reported` in `huddle-settlement/tests/evidence/double_draws.rs`.
