# Bug 291: the payee of a valid ticket bore the dispute of a copied one

- **Found by** the operator tester, a model. The fix of bug 277 had extended it to a lender.
- **Symptom.** A cheat paid Ben 30.00 from a valid ticket, and an accomplice 30.00 from a copied one. Ben got 0, and the accomplice 30.00.
- **Cause.** The flow did not distinguish an account's tickets, so it chose a payee by account id.
- **Fix.** Only draws on a refused ticket escape netting. The flow first takes the payments with such draws, and then the account's others, so its total is still the maximum.
- **Second case.** A tester of the fix, a model, let the cheat buy with the copied ticket, and Ben still bore it. What a payment drew from a valid ticket now carries
  no flow: `payee_of_a_valid_ticket_does_not_bear_the_payers_purchase_with_a_copied_one`.
- **Rejected.** Charging those payees directly: one whose payment held only valid offsets could have spent it, which would move the dispute to the takings.
- **Limit.** Two payees of one ticket that was drawn twice only in part are still chosen by account id.
- **Test.** `payee_of_the_double_drawn_ticket_bears_the_dispute_before_the_cheats_other_payees`.
