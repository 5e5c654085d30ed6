# Bug 218: an old copy of the till cancelled all takings

- **Found by** the proofs tester, a model.
- **Symptom.** With the copy's closing statement, the payout fell from 90.00 to 0.
- **Cause.** Any file bounded the draws of every holder that had handed in none. The merge also took each account's draws from one
  history only.
- **Fix.** Only the holder's signed file sets a bound, and the merge keeps the payments of all histories.
- **Test.** `old_copy_of_the_till_cancels_no_sale`, `second_history_with_more_entries_keeps_a_payment_from_a_top_up`.
- **Second fix.** The copy could still refund the sales, or order them as payments to an accomplice. The files do not show which
  history is the copy's, so such a refund is now `reserved` and such a payment `unassigned`, until the customer's own file shows it. Tests:
  `refund_in_one_history_is_reserved_until_the_holders_file_shows_it`,
  `payment_with_another_payee_in_each_history_needs_the_customers_own_file`.
