# Bug 3221: reading `debts` delayed a leave, or undid it

- **Found by** the kitty tester, a model, on real processes. The fix of bug 2837 caused it.
- **Symptom.** With an open wallet, `leave` took 44 s while others recorded expenses. A member that had left went back to `leaving`.
- **Cause.** A read put the runs of unordered events into the pool of pending entries. A leaver and a dissolution wait until that is empty.
- **Fix.** Such runs have their own table, and enter the pool only once an event of their account is dropped. A closed account stores none.
- **Not chosen.** Undoing the fix of bug 2837 loses counted expenses. Ignoring every held run that a live event covers would let a leaver take an absent member's only copy away.
- **Test.** `reading_debts_neither_delays_a_leave_nor_undoes_it`.
- **Cost.** One more table, which 0.5.0 ignores. Readers no longer submit those runs a second time.
- **Replaced** by the fix of [bug 3463](bug-3463-counted-expense-stayed-with-a-member-without-a-vote.md), which removed that table.
