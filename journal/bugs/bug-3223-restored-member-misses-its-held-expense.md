# Bug 3223: a restored member's `debts` lacked its own held expense

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** During a stall Ben restored a backup beside Ann, who held his expense. His `debts` lacked it, he typed it again, and both became final. Ann never got his new expenses.
- **Cause.** The restored store's entries take the nonces of the held run, and the view executed those first. It ignored the entries that the store would sign again.
- **Fix.** The view includes those entries, unless a part of the history that the store lacks may hold them.
- **Test.** `restored_author_counts_its_held_expenses_during_a_stall`. `pending_payment_of_a_lost_store_is_provisional_until_it_is_ordered_or_dropped` had expected the view without
  the held payment, and now expects the sum that becomes final.
- **Open.** The holder refuses the new entries, which continue another chain. They count only once their author meets a quorum:
  `restored_author_passes_a_new_expense_to_the_holder_of_its_earlier_ones` is expected to fail. The store could adopt the held chain before it signs anything. That was not tried:
  it would sign entries again before its history shows that they have no result.
