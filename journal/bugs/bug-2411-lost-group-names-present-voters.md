# Bug 2411: a group that had lost every store named present voters as missing

- **Found by** the core tester, a model, on real processes.
- **Cause.** The wiped voters' invite was newer than the only backup, so they got no ledger, and a node without one announces nothing.
- **Fix.** After 20 s without a ledger a member reports a lost store, as a sole voter does. The notice counts those voters as lost. Nothing else depends on the report, which can be replayed.
- **Test.** `restored_voter_says_that_too_many_stores_are_lost_if_the_others_can_get_no_ledger`, which failed before the fix.
- **Cost.** One short message every 6 s from such a member.
