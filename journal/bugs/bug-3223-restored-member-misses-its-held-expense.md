# Bug 3223: a restored member's `debts` lacked its own held expense

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** During a stall Ben restored a backup beside Ann, who held his expense. His `debts` lacked it, he typed it again, and both became final. Ann never got his new expenses.
- **Cause.** The restored store's entries take the nonces of the held run, and the view executed those first. It ignored the entries that the store would sign again.
- **Fix.** The view includes those entries, unless a part of the history that the store lacks may hold them.
- **Test.** `restored_author_counts_its_held_expenses_during_a_stall`. `pending_payment_of_a_lost_store_is_provisional_until_it_is_ordered_or_dropped` had expected the view without
  the held payment, and now expects the sum that becomes final.
- **Second symptom.** The holder refused the new entries, which continued another chain. A dissolution or the store's own `Resume` also overtook the entries that it had got back (bugs 3301 and 3364).
- **Second fix.** The store signs those entries again before any other, so its chain continues the held one. If it has signed first, the holders keep both chains and the store
  completes each. See [entries that a phone has shown](../shown-entries.md).
- **Tests.** `restored_author_passes_a_new_expense_to_the_holder_of_its_earlier_ones`, `restored_author_merges_the_chains_that_two_holders_keep` and `random_outages.rs`.
