# Bug 2322: `history` and `export` omitted guests' shares

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** An expense with a guest was listed as 0.00.
- **Cause.** The amount summed the accounts' shares.
- **Fix.** It includes the guests'. A cash repayment names its recipient.
- **Test.** `history_and_cancellations_state_what_happened`.
- **Cost.** None.
