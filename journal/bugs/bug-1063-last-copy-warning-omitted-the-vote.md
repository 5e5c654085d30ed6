# Bug 1063: the warning about a last copy omitted the vote

- **Found by** the device simulation, in which a stall stopped after `delete_last_copy`.
- **Symptom.** A voter asked to leave out of range and passed `--discard-last-copy`. The refusal before that named only the log, but the group also lost a vote that its quorum needed.
- **Fix.** The refusal and the option's help name the vote.
- **Why the deletion stays possible.** Out of range, a voter cannot tell a group that waits for it from one whose members are gone for good.
- **Test.** `unconfirmed_copy_is_deleted_only_with_discard_last_copy`.
