# Bug 2835: an empty memo made a split a cash repayment

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** `split 30 Ann` was shown as repaid in cash, and `repay --memo` had no recipient in `history`.
- **Cause.** The ledger does not distinguish them, and the fix of bug 2322 guessed from an empty memo.
- **Fix.** A sole debtor is always the `counterparty`. Only a memo that starts with "Cash repayment", the default of `repay`, labels a repayment.
- **Test.** `history_and_cancellations_state_what_happened`.
- **Cost.** `repay` with another memo is labeled as a split; prefixing it would change the caller's reference. A `repay --id` without a memo that is repeated across the upgrade conflicts.
