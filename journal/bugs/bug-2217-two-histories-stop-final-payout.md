# Bug 2217: one till's two histories stopped the final payout

- **Found by** the suspected-losses tester, a model, in release 0.5.0.
- **Symptom.** Nothing was disputed, and no ticket was repaid.
- **Cause.** As in 2213.
- **Fix.** Once each history is final, only contested value stays unpaid.
- **Test.** `two_closed_histories_of_a_stall_are_paid`.
- **Cost.** None.
