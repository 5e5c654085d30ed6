# Bug 1812: a revived kitty misses a decline that one of its present members holds

- **Found by** the referee, a model, and reproduced on real processes at 0f882d9f. It is open.
- **Sequence.** Ann splits 4.00 among four. Ann and Ben continue the kitty, and Ben declines his share there. Ann, Cleo and Dev then revive the old group without Ben.
- **Symptom.** Ann's device shows that she is owed 2.00. After 30 s in her range, Cleo's still shows 3.00, and not as provisional. `debts` with both statements gives the sum.
- **Cause.** Only the account that cancelled repeats that in the old group ([bug 1665](bug-1665-revived-kitty-missed-a-decline.md)).
- **Proposed fix.** A cancellation in a continuation includes a signature over its origin, which any member can have ordered in the old group. That changes the ledger's rules.
- **Test.** `kitty_that_revives_with_a_member_who_holds_a_decline_shows_no_declined_share_as_final` is expected to fail. In the test of bug 1665, no present member holds the decline.
