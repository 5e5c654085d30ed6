# Bug 972: an event of the other branch hid a fork

- **Found by** `fork_is_exposed_after_random_partitions_and_restarts`, once a change of timing had redrawn its runs.
- **Symptom.** After a partition, honest members held both sides of a fork, and nobody was exposed.
- **Cause.** A returning member announces each voter's last unordered event. It had just received the forker's next event from the other side, without its parent. That tip matched the majority's, and the conflicting events below it were never compared.
- **Fix.** It also announces each voter's last complete event.
- **Second defect.** An announcement holds 256 tips, and the others were dropped. Two checkpoints in a group of 80 can skip 320, so a fork of the highest voter ids stayed hidden. The remaining tips now get their own four announcements afterwards.
- **Tests.** `a_fork_below_an_incomplete_event_is_exposed_after_a_checkpoint` and `every_tip_of_two_checkpoints_gets_all_its_announcements`.
