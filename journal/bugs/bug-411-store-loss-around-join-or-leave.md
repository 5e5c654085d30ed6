# A store that was lost around a join or leave stopped the group

Found by the storage tester, a model. A moved founder and a newcomer waited for each other. A leaver was renewed every 3 s. A backup from between a leave and a rejoin kept its radio off.

**Cause.** A restored store served nobody. A renewal gave a closed account a new id and no `Resume`. The phase `left` trusted a restored store.

**Fix.** A restored store serves members that are behind it. A renewal removes a lost voter whose account is closed. A restored store that has left keeps its radio on until it has synced, and while the roster holds its key.

**Test.** `moved_voter_serves_the_checkpoint_that_admitted_a_newcomer` and the tests after it; `renewal_removes_a_lost_voter_whose_account_is_closed`.

**Costs and dropped attempts.** Such a store keeps sending sync requests while no member is in range.
