# Bug 3760: a group that recovered from a full disk voted in the background

- **Found by** the author of the fix of bug 3643, a model.
- **Symptom.** A group was halted by a full disk at `enter_background`. Once the disk had room, it voted again.
- **Cause.** `Engine::sleep` failed before it recorded the request.
- **Fix.** It records the request first, as `wake` ends one first.
- **Test.** `group_that_recovers_from_a_full_disk_in_the_background_gets_no_vote` in `scenarios/background.rs` of the device simulation.
