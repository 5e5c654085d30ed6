# Bug 1812: a revived kitty misses a decline that one of its present members holds

- **Found by** the referee, a model, and reproduced on real processes at 0f882d9f.
- **Sequence.** Ann splits 4.00 among four. Ann and Ben continue the kitty, and Ben declines his share there. Ann, Cleo and Dev then revive the old group without Ben.
- **Symptom.** Ann's device shows that she is owed 2.00. After 30 s in her range, Cleo's still shows 3.00, and not as provisional. `debts` with both statements gives the sum.
- **Cause.** Only the account that cancelled repeats that in the old group ([bug 1665](bug-1665-revived-kitty-missed-a-decline.md)).
- **Fix.** Ben's device signs the decline in the old group at once, and Ann's holds and submits it like any pending entry ([links between groups](../links-between-groups.md)).
- **Wrong guess.** We first thought that another member could order it only with a new ledger rule.
- **Test.** `kitty_that_revives_with_a_member_who_holds_a_decline_shows_no_declined_share_as_final`. In the test of bug 1665, no present member holds the decline.
