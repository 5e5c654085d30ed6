# Bug 134: a failed id executed on a device that had only the key

- **Found by** the core tester, a model, under load. A developer, a model, reproduced it.
- **Symptom.** As in bug 133, if both the store and the state directory were gone. The id executed once.
- **Cause.** A node reported a failure without the group, so nothing that the new device could reach knew of it.
- **Fix.** [Only the log gives a result](../submission-outcomes.md). A refusal is an ordered `Void`, which any device finds by its tag. Out of range the
  request is withdrawn and still `pending`, so no answer is contradicted if another device then executes the id.
- **Wrong guess.** This file said that such a request would stay pending without end, and that this ruled out a fix. It may, but it holds and blocks nothing.
- **Tests.** `rejected_id_keeps_its_result_after_a_move_of_only_the_key` and `voided_id_keeps_its_result_on_a_device_with_only_the_key`.

## Verdict

**The remainder is a limit,** according to the design referee, a model. A withdrawal out of range sends nothing, so a device with only the key has the same input as for a new id, which must execute.
No result is contradicted. A user who took "Not sent" as final and paid cash still pays twice by repeating that id there.

The limit's test, `id_that_was_withdrawn_out_of_range_does_not_execute_on_a_device_with_only_the_key`, is expected to fail.
