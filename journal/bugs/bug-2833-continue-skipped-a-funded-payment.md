# Bug 2833: `continue` skipped a payment that another pending one funded

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** It exited with 0 and entered no copy. `debts` predicted a rejection, but the revived group applied the payment.
- **Cause.** The provisional view executed accounts once, by id, and `continue` ignored entries that it expected to be rejected.
- **Fix.** Execution repeats until no further entry applies. `continue` fails with `entries_not_entered` for an own entry that does not count.
- **Test.** `payment_that_another_pending_one_funds_counts_and_an_unfunded_one_is_reported`.
- **Cost.** Further passes over the pending entries that would be rejected.
