# Bug 2313: `debts` and `continue` omitted a rejoining member's expense

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** It was shown as rejected, and applied at the revival.
- **Cause.** A pending `Join` had no effect in the provisional view.
- **Fix.** The view executes it.
- **Test.** `expense_behind_a_pending_rejoin_counts_and_is_entered_again`.
- **Cost.** None.
