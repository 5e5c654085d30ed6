# Bug 712: the payee of a valid balance bore the payer's later double draw

- **Found by** the clients tester, a model.
- **Symptom.** A cheat paid Ben 30.00 from a top-up or a received payment, and then bought for 30.00 with a copied ticket. Ben got 0 and the vendor 80.00, not 30.00 and 50.00.
- **Cause.** Sales are no edges of the flow, so refused value that had gone into a sale took any other payment of its account. The fix of bug 291 exempted only valid draws.
  The same happened if the cheat paid the copied ticket to an accomplice who bought with it.
- **Fix.** An account's own refused value enters its payments from the balance only as far as it exceeds its net purchases, which follow from its totals, and its net payments
  with refused draws. Refused value that it received still passes. The disputed total, and so the operator's loss, is unchanged.
- **Cost.** A modified app can draw more than a purchase costs, pay an accomplice from that, and buy from a top-up. The takings then bear as much as it bought, as if it had bought with the copied ticket.
- **Limit.** A record holds a cumulative range, so the limits of bugs 277 and 291 remain.
- **Tests.** `payee_of_a_valid_balance_does_not_bear_the_payers_later_double_draw`. `takings_bear_no_more_than_the_colluding_customers_bought` guards the vendor's side, and passed on 5,000 seeds.

## Regression: a round trip charged the takings of a valid purchase

- **Found by** the tester of the stall fixes, a model. It was in no release.
- **Symptom.** A cheat bought for 30.00 with a valid ticket, paid Ben 30.00 with a copied one, got it back, and paid Cal. Cal got 30.00 and the vendor 50.00, not 0 and 80.00.
- **Cause.** The purchases absorbed all refused value that no payee kept, even where a record showed that a payment to a customer had drawn it.
- **Fix.** Purchases absorb no refused draw that its payee paid back or refunded.
- **Cost.** If the cheat does buy with the returned value, the payee of its balance bears the dispute, as in 0.4.0.
- **Test.** `takings_of_a_valid_purchase_do_not_bear_a_double_draw_that_was_paid_back`.

## Open after the second fix

Found by the tester of the second fixes, a model. No further fix was tried.

The second fix's cost also follows a plain refund, although that returns to the ticket and not to the balance. Leaving refunds out of `returned_draws` may fix that case.
`payee_of_a_valid_balance_does_not_bear_a_later_double_draw_that_was_paid_back_and_spent` is expected to fail.

## Closed in version 5

Ticket value pays only the takings, so no customer can receive a double draw. In an older group or one whose ticket holders vote, `settle`
[chooses no bearer](../settlement-evidence.md#who-bears-a-double-draw) and exits with 3. The code and the tests named above are deleted.

- **Tests.** `payee_of_a_valid_balance_does_not_bear_the_payers_later_double_draw` in `huddle-settlement/tests/evidence/double_draws.rs`.
