# Bug 134: a failed id executes on a device that has only the key (open)

- **Found by** the core tester, a model, under load. A developer, a model, reproduced it.
- **Symptom.** As in bug 133, if both the store and the state directory are gone. The id executes once.
- **Cause.** A node reports a failure without the group, so nothing that the new device can reach knows of it.
- **Attempt.** The fix of bug 133 covers every case in which the store or the state directory survives.
- **Why it stays.** The new device sees the same log whether the id has failed or is new, so the failure would have to be ordered before
  it is reported. A closed account can have nothing ordered, and a purchase lapses because its stall is out of reach. Both would stay
  pending without end.
- **Test.** `failed_id_does_not_execute_after_a_move_of_only_the_key`, expected to fail.
