# Bug 227: the refund of a purchase from two tickets went to one

- **Found by** the stalls tester, a model.
- **Symptom.** Tickets that had paid 10.00 and 1.00 got 0.00 and 11.00 back.
- **Cause.** Each part was bounded by all that the account had drawn from the ticket. A draw that extends a range does not show its own
  amount.
- **Fix.** In version 4 such a purchase starts new ranges, and each range bounds its part over all partial refunds. Version 3 keeps its
  rule, because its logs must replay unchanged; the sum is right there.
- **Cost.** One more range in the state per ticket of such a purchase. `tickets_combine_and_a_refund_is_spent_at_another_stall` had
  expected a ticket that paid 10.00 to get 30.00, and was corrected.
- **Test.** `each_ticket_gets_back_what_it_paid_of_a_refunded_purchase`.
- **Version 3.** The payer's node lists the tickets that have paid at the stall before first, so the ledger's rule is exact if there is at most one.
  No order of the draws helps with two, or if the balance paid a part: `each_ticket_gets_back_what_it_paid_if_both_had_paid_before` is expected to fail.
- **Missed at first.** A purchase that the balance paid in part needs a new range too, as a reviewing tester, a model, found:
  `refund_returns_to_the_balance_what_the_balance_paid`.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `each_ticket_gets_back_what_it_paid_whichever_had_paid_before`. Refunds in old logs stay as they were.
