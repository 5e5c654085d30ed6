# Bug 970: a backup that lacked one turn hid a final payment from the wallet

- **Found by** the browser test "a restored device that has not caught up asks before it pays", which failed in 1 of 72 runs on an overloaded machine.
- **Symptom.** After the restore the wallet sent a second payment of 60.00 without its question, and the status had no store notice.
- **Cause.** The payer had signed only one event since the backup, and the other three voters had made it final. Such a store equals one that lost power in that
  event's commit, so it takes the event from the counter and counts as verified. `submitted-entries` then answered without the event's entries. Release 0.4.1 has the same rule.
- **Fix.** If that event has entries that the outbox lacks, `submitted-entries` fails with `log_unavailable` until they are ordered or the node is current.
  The first fix kept that fact in memory, so a second restart out of range lost it. It is now stored in the commit that adds the event, and deleted once the node is current.
- **Tests.** `backup_that_lacks_one_turn_hides_its_submitted_entries_until_that_turn_is_ordered` and `..._across_restarts`.
