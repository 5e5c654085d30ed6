# Bug 274: a till with a full disk applied a purchase long after its deadline

- **Found by** the core tester, a model. Release 0.3.0 has it too.
- **Symptom.** A sole till's disk is full before a purchase with a timeout of 5 s. Space returns 30 s later, and the purchase applies.
- **Cause.** The till signed the event that carries the purchase, and its commit failed. The retry committed that event with its old
  timestamp. A restart did the same, because the rollback counter held the event.
- **Fix.** That commit is never repeated. The engine stays halted and readable until the disk has space. It then reports
  `needs_reopening`, and the node opens the store again, without the event. A commit that finds the disk full also erases the value that it
  wrote to the counter. The payer's next retry gets a new event, which applies or lapses by its own time.
- **Why this cannot fork.** Nothing is sent or exported before an event is in both files, and the engine that signed it is dropped. The
  files are then as after a crash during that commit, also if the erasure is torn or fails.
- **Rejected.** Reserving space before signing cannot cover a commit that writes a checkpoint, or a copy-on-write file system.
- **Cost.** The reopening verifies the whole file and ends the group's open streams. A voter's own submission in that commit, which got
  `not_synced`, is dropped and must be repeated. A program that drives `Engine` itself must check `needs_reopening`.
- **What remains.** A till that crashes, or fails with another I/O error, once either file holds the event applies the purchase when it
  restarts, however late. It cannot know that the event was not sent.
- **Tests.** `purchase_at_a_till_with_a_full_disk_applies_only_if_space_returns_in_time` and
  `commit_that_finds_the_disk_full_leaves_the_previous_value_until_it_is_repeated`. Only the tester's script, on real nodes, covers the node's reopening.

## Undone, so the bug is open

The fix and its tests are in commit `c0692e8`. [Bug 558](bug-558-purchase-after-a-rejected-payment-failed-as-overlap.md) has the reason.
