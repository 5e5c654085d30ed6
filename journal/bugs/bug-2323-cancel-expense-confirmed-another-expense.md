# Bug 2323: `cancel-expense` with a used id confirmed another expense

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** It exited with 0, and the expense still counted.
- **Cause.** It reused the id's request without comparing the expense.
- **Fix.** It compares the two, and fails with `submission_id_conflict`.
- **Test.** `history_and_cancellations_state_what_happened`.
- **Cost.** None.
