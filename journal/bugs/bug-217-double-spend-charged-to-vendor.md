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
- **Fourth fix.** A reviewing tester, a model, showed that a cheat could fill the limit of 1,024 such payments with 0.01 each, and that the records
  of 0.3.0 lacked only an index. A statement now holds as many as fit in the largest file, 256 MiB. Verification is linear and took 1.8 s of CPU time
  for such a file, against the 30 s that a replay may take, so it needs no limit of its own. Opening a stall's store indexes the chunks that an earlier
  release can have written. Tests: `statement_proves_a_member_payment_after_thousands_of_small_ones`,
  `member_payments_fill_the_largest_file_and_verify_within_the_replay_timeout`, `member_payments_stored_without_an_index_are_proven_after_reopening`.
- **Its cost.** On real processes (dev profile, loaded machine), a till of 0.3.0 stored 260,000 such payments. Its first start after the upgrade took 0.23 s,
  and the next 0.06 s. The statement held 182,918 of them; `huddle statement` took 16 s, and the node's memory peaked at 812 MB. Customers can cause that by
  paying each other, and a phone may not have that much. With 3,000 payments the figures were 2.9 MB of file, 0.4 s and 34 MB.
- **Its limits.** A payment beyond the file's limit, one that the device lacks, and one that the vendor cuts
  from the file, still needs the receipt, which `settle` asks for with status 3. The totals alone cannot replace the records: they are the same
  whether the cheat or the honest payer paid that customer.
- **Still open.** `payment_that_the_statement_omits_bears_no_dispute_without_its_receipt` is expected to fail. A stall with two histories proves no payments at all.

## Closed in version 5

Ticket value pays only the takings, so no customer can receive a double draw. In an older group or one whose ticket holders vote, `settle`
[chooses no bearer](../settlement-evidence.md#who-bears-a-double-draw) and exits with 3. The code and the tests named above are deleted.

- **Tests.** `payment_between_honest_customers_bears_no_dispute`, `unrestricted_stall_with_a_payment_between_customers_pays_no_possible_bearer` in `huddle-settlement/tests/evidence/double_draws.rs`.
