# A restored sole voter could not delete its stopped group

Found by the core tester, a model. `dissolve` and `leave` stayed pending, and `delete` refused.

**Cause.** The device counted itself as a present quorum that needs its vote, although it cannot vote.

**Fix.** A leaver is not needed in a group that has lost too many stores for a renewal. Deleting still takes `leave`, and then `delete --discard-records`.

**Test.** `restored_sole_voter_is_not_a_needed_leaver`.

**Stalls from before version 4.** Their till refuses `leave` while it has other staff, so a restored one could still not delete. That refusal no longer applies
once too many stores are lost. The test is `till_with_staff_can_leave_only_once_its_store_is_restored`. On real processes with a stall of 0.2.0, the till left
and deleted it, and the staff kept both sales and reopened.
