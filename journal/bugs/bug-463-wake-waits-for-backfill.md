# Bug 463: `wake` timed out on one of the two oldest voters

- **Found by** a tester of the fix of bug 142, a model. It was in no release.
- **Symptom.** After 120 s asleep under load, the second of four voters could pay, but showed `catching_up` for the whole backfill. `wake` exited with 4.
- **Cause.** That fix counted every gap among up to nine voters, where sleeping is plain use.
- **Fix.** `wake` returns once the node is current and a voter, also in the phase `catching_up`.
- **Test.** `second_of_four_or_more_voters_wakes_without_waiting_for_backfill`.
