# Bug 149: after a restore from before a leave, an accepted `join` was dropped

- **Found by** the core tester, a model. The node ended in `left`, and the next payment failed as `not_member`.
- **Cause.** The restored ledger showed an open account, and the fix of bug 534 stored the join only for a customer.
- **Fix.** A restored store for which no quorum has vouched also stores a join with an invite, and drops it if the account turns out to be open.
- **Test.** `join_after_a_restore_follows_the_leave_of_the_lost_store`.
- **Cost.** Such a node shows `joining` until it has synced.
- **Not covered.** Restored staff that had left and join with a ticket must repeat the join, because only a finished leave may make a member a customer.
