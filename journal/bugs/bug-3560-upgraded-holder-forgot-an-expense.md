# Bug 3560: an upgraded phone did not list an expense that it had held on 0.5.0

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ann held and showed Ben's pending expense on 0.5.0, and upgraded. After a dissolution without it, her `debts` were final and listed no omitted entry.
- **Cause.** A run became a [known entry](../shown-entries.md) only when it arrived, and not when it was loaded.
- **Fix.** A node makes its stored runs known at each start.
- **Test.** `upgraded_holder_lists_the_expense_that_a_dissolution_has_overtaken` deletes the known entry from a store, and fails without the fix.
