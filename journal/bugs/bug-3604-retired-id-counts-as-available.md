# Bug 3604: a retired voter counted as available once its new device asked for the vote

- **Found by** the tester of the core, a model, on real processes.
- **Symptom.** Two of four voters retire together. The first starts on its new device while the second still waits. The second then succeeds, and the group stops for good.
- **Cause.** The `Resume` ended the first one's marker, but its retired id stayed in the roster for some blocks.
- **Fix.** A voter that awaits a new id does not count, as in [bug 3600](bug-3600-retirement-during-deferred-notices.md). A rejected `Resume` or `Leave` no longer ends a marker.
- **Test.** `group_recovers_if_one_voter_finishes_its_move_while_another_waits_to_retire`.
