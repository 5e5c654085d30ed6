# Bug 452: two simultaneous leaves stopped an older group

- **Found by** models, as a lead from the code of the fix of 403.
- **Symptom.** In a group of five that 0.2.0 had founded, one voter stopped and two left together. Payments stayed pending in 2 of 2 runs on real processes.
- **Cause.** Each leaver counted the other toward the quorum. `min_voters` then retained the absent voter, in a roster of three.
- **Fix.** The leaver's node also waits until every voter is heard or silent, and until the roster has dropped those that it can.
- **Cost.** A leave takes about 4 s longer if a voter has just departed.
- **Still open.** If `min_voters` is above its default and retains an absent voter, each of several leavers can still count the others. No entry announces a leave in advance, and
  refusing every leave while a voter is absent would keep the members of a large roster for good.
  `version_3_group_with_raised_min_voters_keeps_its_quorum_through_simultaneous_leaves` is expected to fail.
- **Test.** `simultaneous_leaves_do_not_leave_an_absent_voter_in_the_quorum`.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `group_with_raised_min_voters_keeps_its_quorum_through_simultaneous_leaves`.
