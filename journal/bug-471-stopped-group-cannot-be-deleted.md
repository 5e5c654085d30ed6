# A restored sole voter could not delete its stopped group

Found by the core tester, a model. `dissolve` and `leave` stayed pending, and `delete` refused.

**Cause.** The device counted itself as a present quorum that needs its vote, although it cannot vote.

**Fix.** A leaver is not needed in a group that has lost too many stores for a renewal. Deleting still takes `leave`, and then `delete --discard-records`.

**Test.** `restored_sole_voter_is_not_a_needed_leaver`.

**Costs and dropped attempts.** The till of a stall from before version 4 with other staff still refuses `leave`, and therefore `delete`.
