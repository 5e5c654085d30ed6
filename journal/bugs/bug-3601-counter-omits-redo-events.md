# Bug 3601: under load, one crash and one lost store stopped a group of two for good

- **Found by** the tester of the core, a model, on real processes.
- **Cause.** After [bug 3422](bug-3422-counter-lacks-an-ordered-parent.md) the rollback counter held the events received before a turn, but only 4,000 bytes of them. During a slow commit more arrive. After a crash between the two syncs
  the own event then lacked an ancestor, which only the lost store had held.
- **Fix.** In a roster that can be renewed, the counter holds every event that no commit has covered, up to its 12 KiB. If they do not fit, the turn syncs the store first and then the counter.
- **Test.** `loaded_group_of_two_recovers_if_one_voter_crashes_at_any_sync_and_the_other_loses_its_store`, of whose 45 cases 6 failed. The tester's aimed kills stopped 9 of 15 groups, and now 0 of 9.
- **Cost.** With up to 35 voters a turn writes up to three pages of the counter instead of one, or takes two syncs in sequence.
