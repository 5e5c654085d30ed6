# Bug 219: a charge-back defeated the bound on the operator's loss

- **Found by** the proofs tester, a model.
- **Symptom.** Ten stalls of one vendor were owed 500.00 from two tickets of 50.00.
- **Cause.** The second withholding pass derived what an account had received from a payout that the first had reduced, and
  dropped what it could not withhold.
- **Fix.** Each account's withholdable parts are computed once, and both passes consume them. A holder's own top-up, which a
  charge-back used to take first, is not among them.
- **Test.** `charge_backs_do_not_let_a_vendor_collect_a_ticket_in_each_stall`, `charge_back_leaves_the_holder_its_top_up`.
