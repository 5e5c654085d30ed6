# Bug 890: the check of an id in other groups trusted one that had not caught up

- **Found by** reading the code, a model.
- **Symptom.** A backup moved to a new device, and its stall was replaced. `buy --id` paid again at the replacement, and `dissolve --id` closed it.
- **Cause.** The moved store and the moved index both lacked the id, and "not found" was taken for "not used".
- **Fix.** The node lists such groups as `unsynced`. A command with `--id` refuses while one of them is a group that it may have meant earlier.
- **Rejected.** Refusing whenever a history is incomplete. A customer who once tried a dead stall could then buy at none of its vendor's. So the refusal needs
  evidence of another store, and a restore on the same device is none, because its index is complete.
- **Tests.** `money/moved_ids.rs`.
- **Later.** The check of a purchase moved into the node, so it covers HTTP and Kotlin, whose clients mark an id that they have just generated with `is_new_id`.
  An archive that first opens without its rollback counter is from another device's backup, and stays `unsynced`.
- **Limits.** A device with only the key has no evidence until
  the group answers, as in [bug 271](bug-271-deleted-id-executes-after-a-move.md).
