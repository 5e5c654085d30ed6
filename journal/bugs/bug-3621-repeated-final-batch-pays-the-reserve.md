# Bug 3621: a repeated `payout --final` paid the reserve

- **Found by** the operator's tools tester, a model, on real processes.
- **Symptom.** The same command wrote a further batch, which paid a reserve that a later list showed to be paid takings.
- **Cause.** Reserves were computed from an attribution that was later taken back, and from balances that the first final batch then paid.
- **Fix and test.** Those of [bug 3620](bug-3620-released-advance-is-paid-twice.md).
