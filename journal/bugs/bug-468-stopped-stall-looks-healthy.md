# A stopped stall looked healthy on its other devices

Found by the core tester, a model. After the only voter was restored, staff with a pending refund showed neither a missing voter nor a `store_notice`.

**Cause.** Any message of the till counted as presence, and a sole voter never announced its lost id.

**Fix.** It sends a signed `StoreReport` every 6 s. A member that holds one under 30 s old, and hears no gossip under the voter id, lists the voter as missing and shows `too_few_intact_voters`.

**Test.** `staff_report_a_restored_sole_voter_until_its_latest_store_returns`. `staff_ignore_a_copy_of_a_sole_voter_that_still_votes` guards against a false notice.

**Costs and dropped attempts.** One relayed message per 6 s while the stopped group runs. The notice appears 6 to 7 s after the till restarts, so the first of the tester's 60 statuses still lacks it. An interval of 2 s did not change that. Running the renewal negotiation instead would write to the restored store. In a larger roster that has lost too many stores, only the voters show the notice, as before.

**A false alarm.** In 10 of 160 runs of that case the restored till continued. Each time its backup was one commit old, it redid that commit from its rollback counter,
and its log's root equalled the lost store's, with no other node running. The other 150 detected the restore.
