# Bug 3540: `wake` during a leave reported "Caught up" without asking anybody

- **Found by** the tester of leads, a model, on real processes.
- **Symptom.** A member's account is closed, and it goes out of range while its phase is `leaving`. `huddle wake` exits with 0, although the node lacks a later refund and the dissolution.
- **Cause.** A wake starts a fetch only in the phase `left`. The command took any later `left` for that fetch's result.
- **Fix.** If the node has left since the command began, the command wakes it again and reports that fetch.
- **Test.** `wake_during_a_leave_succeeds_only_if_a_member_answers`.
