# Bug 2209: an open, unregistered stall was paid as final

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** A customer got 20.00 of a top-up of which it had since spent 15.00.
- **Cause.** Only accepted groups were checked for a final statement.
- **Fix.** So is every group with the operator's draws, deposits or top-ups.
- **Test.** `open_group_with_a_top_up_needs_a_final_statement_although_it_is_not_registered`.
- **Cost.** None.
