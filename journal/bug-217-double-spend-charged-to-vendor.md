# Bug 217: a customer's double spend was taken from honest sales

- **Found by** the proofs tester, a model.
- **Symptom.** A cheat paid an accomplice twice from one ticket, and the vendor got 50.00 of 100.00. A backdated stall took all of
  it.
- **Cause.** The dispute fell on the stall with the later `created_ms`, which its founder chooses, and there on the lowest account
  id: the takings.
- **Fix.** The disputed amount is computed per vendor, and withheld across its stalls with the takings last. The cost: a state
  does not show who paid whom, so an honest payment between two customers of such a stall is withheld before the takings too.
- **Test.** `accomplice_of_a_double_spender_bears_the_dispute_in_whichever_stall_it_is_paid`,
  `disputed_value_does_not_displace_a_later_sale_from_the_same_ticket`.
- **Second fix.** That customer lost its payment with exit status 0. The stall is now named, and a receipt exempts the payment as far
  as the payer had neither disputable draws nor received money. Withholding from both would take the vendor's honest sales again, and paying
  both leaves the operator's loss unbounded. Tests: `receipt_exempts_a_payment_from_a_dispute_unless_its_payer_drew_twice`.
- **Third fix.** A stall's statement now holds the payments between its members, with their Merkle paths, so no receipt is needed. Settlement also
  follows chains of payments: received money counts against a payer only if a double draw or an unproven payment can have reached it. Tests:
  `payment_between_honest_customers_bears_no_dispute_without_its_receipt`, `customer_that_no_double_drawn_value_can_reach_is_paid_in_full`,
  `tills_statement_exempts_a_payment_between_honest_customers_from_a_dispute`.
- **Its limits.** A statement holds the first 1,024 such payments that its device has. Any other, one that 0.3.0 stored, and one that the vendor cuts
  from the file, still needs the receipt, which `settle` asks for with status 3. The totals alone cannot replace the records: they are the same
  whether the cheat or the honest payer paid that customer.
- **Still open.** `payment_that_the_statement_omits_bears_no_dispute_without_its_receipt` is expected to fail. A reviewing tester, a model, named two untried fixes:
  a limit derived from the largest file, and a scan that indexes the records of 0.3.0. A stall with two histories proves no payments at all.
