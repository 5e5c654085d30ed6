# Bug 3422: one crash and one lost store stopped a group of two for good

- **Found by** the device simulation, in seed 510000106, once a device's own `too_few_intact_voters` no longer exempted its group.
- **Sequence.** A voter signs an event that cites the other's last one and ends a block. It crashes after the sync of its rollback counter and before that of its store. The other
  voter then loses its store. The limits of a renewal allow this, but the first voter refuses every cut.
- **Cause.** The counter held the own event and the *live* events. The own event had ordered its parent, which was therefore in neither the counter nor the store. Without that parent
  the own event is in no cut, and it may have been sent.
- **Fix.** The counter holds the events that were received since the previous own event's commit, ordered or not. Those are the ones that a store which matches it can lack. Its format and
  its limit of one page are unchanged, and a turn no longer lists all live events.
- **Test.** `group_of_two_recovers_if_one_voter_crashes_at_any_sync_and_the_other_loses_its_store`. 8 of its 66 cases failed before.
