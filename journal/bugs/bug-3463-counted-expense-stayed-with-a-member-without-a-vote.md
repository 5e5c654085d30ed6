# Bug 3463: an expense that only a member without a vote had counted was left out

- **Found by** the client tester, a model, on real processes, in the fix of bug 3221.
- **Symptom.** Cleo woke beside Ben and counted his expense. He went, she met the quorum and left, and the closed kitty lacked the expense.
- **Cause.** A counted run waited in its own table until its event was dropped. The event stayed live, and no voter ever received it.
- **Fix.** That table is deleted, and a counted run is held like any other. For bug 3221, a node stores none after its `Leave` or while it dissolves a group that is ordering, and a dissolution's
  query names only absent members.
- **Not chosen.** Releasing the runs after 2 s, and at each query, needed two more timers.
- **Tests.** `expense_that_only_a_member_without_a_vote_has_counted_precedes_its_leave_or_a_dissolution` and `reading_debts_does_not_delay_a_dissolution`.
