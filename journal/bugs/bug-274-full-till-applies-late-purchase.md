# Bug 274: a till with a full disk applied a purchase long after its deadline

- **Found by** the core tester, a model. Release 0.3.0 has it too.
- **Symptom.** A sole till's disk is full before a purchase with a timeout of 5 s. Space returns 30 s later, and the purchase applies.
- **Cause.** The till signed the event that carries the purchase, and its commit failed. The retry committed that event with its old
  timestamp. A restart did the same, because the rollback counter held the event.
- **Fix.** That commit is never repeated. The engine stays halted and readable until the disk has space. It then opens its locked files
  again, without the event, and replaces itself within one call. A commit that finds the disk full also erases the value that it wrote
  to the counter. The payer's next retry gets a new event, which applies or lapses by its own time.
- **Why this cannot fork.** Nothing is sent or exported before an event is in both files, and the state that holds it is dropped. The
  files are then as after a crash during that commit, also if the erasure is torn or fails.
- **Failed attempt.** In commit `c0692e8` the node stopped the group to reopen it, which caused [bug 565](bug-565-stream-ends-after-a-full-disk.md).
- **Rejected.** Reserving space before signing cannot cover a commit that writes a checkpoint, or a copy-on-write file system.
- **Cost.** The reopening verifies the whole file on the thread that drives the engine, resets the group's metrics, and needs space for the
  whole write-ahead log of 256 KiB. A voter's own submission in that commit, which got `not_synced`, is dropped and must be repeated.
- **What remains.** Bugs [278](bug-278-crashed-till-applies-late-purchase.md) and [279](bug-279-full-voters-answer-the-clock-query.md).
- **Tests.** `purchase_at_a_till_with_a_full_disk_applies_only_if_space_returns_in_time`,
  `commit_that_finds_the_disk_full_leaves_the_previous_value_until_it_is_repeated` and
  `reopening_after_a_full_disk_discards_the_commit_whichever_operation_fails`. The tester's script passes on real nodes.
