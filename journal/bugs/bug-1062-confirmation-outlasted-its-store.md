# Bug 1062: a confirmation of a copy outlasted its sender's store

- **Found by** a load run of the fault tester, a model, which lost 380 entries of history.
- **Symptom.** After every keeper had lost its store, a leaver in range neither handed over again nor refused `delete`.
- **Cause.** Confirmations only accumulated, and a device with a confirmed copy never queried again.
- **Fix.** `delete` and a leaver's wake query the whole copy for up to 3 s. Replies supersede the stored confirmations, so `delete` refuses.
- **Limit.** Without a reply the confirmations stay valid. A device cannot tell a keeper that is out of range from one that has also lost its store, and refusing
  would make every deletion away from the group need `--discard-last-copy`.
  The quota has the same input in both cases, and if it kept every such copy, a device that never meets its old groups again could free nothing.
- **Second fix.** The quota did not query first. A device that started beyond its quota beside two restored keepers discarded the only copy of 200 payments before they had fetched it.
  It now queries as `delete` does. A new group waits for that only if the device is beyond the quota, and no longer from 80% on.
- **Wrong guess.** The members were expected to fetch the lost records from the leaver. A page is verified against the requester's own checkpoint, and a leaver
  has no Merkle path to one that follows its leave. It then keeps the last copy, and its statement proves those entries.
- **Tests.** `leaver_keeps_its_copy_after_every_keeper_has_lost_the_records`, `member_of_a_dissolved_group_keeps_its_copy_once_its_keeper_replies_without_it` and
  `confirmations_stay_valid_if_no_member_replies_to_a_recheck`. For the quota: `quota_discards_a_confirmed_copy_only_after_keepers_in_range_have_fetched_it_again`,
  and `quota_keeps_a_copy_that_every_keeper_has_lost_out_of_range`, which is expected to fail.

Checked by the referee, a model: the argument holds. `delete_group` and `reclaim_space` both query first, and a keeper can also lose its store just after it has replied.
Only a device that never discards avoids that, and it would end at `quota_exceeded`.
