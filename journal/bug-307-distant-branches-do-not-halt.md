# Bug 307: branches that parted over 32 epochs ago never detected each other

- **Found by** a model, in the documents' limits.
- **Cause.** The branches compared only their last 32 rosters.
- **Fix.** Each answer divides the remaining epochs into 32 intervals, until the last common roster is found.
- **Test.** `branches_that_parted_many_epochs_ago_both_halt_when_they_meet`.
- **Cost.** A dishonest quorum of an old roster can now halt the group at any later time, with a proof against itself.
- **Still open.** Two checkpoints must contradict each other in their own fields. A branch at epoch 58 retained those of epochs 36
  and 58, and both could have followed the other branch's of epochs 7 and 8. Sending the earliest retained certificate as well
  did not help. It needs a proof that includes the common roster.
  `branch_halts_on_meeting_a_much_longer_one_that_kept_the_newest_voters` is expected to fail.
