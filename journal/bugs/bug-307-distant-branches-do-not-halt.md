# Bug 307: branches that parted over 32 epochs ago never detected each other

- **Found by** a model, in the documents' limits.
- **Cause.** The branches compared only their last 32 rosters.
- **Fix.** Each answer divides the remaining epochs into 32 intervals, until the last common roster is found.
- **Test.** `branches_that_parted_many_epochs_ago_both_halt_when_they_meet`.
- **Cost.** A dishonest quorum of an old roster can now halt the group at any later time, with a proof against itself.
- **Second cause.** Two checkpoints had to contradict each other in their own fields. A branch at epoch 58 retained those of epochs 36
  and 58, and both could have followed the other branch's of epochs 7 and 8.
- **Second fix.** The log records every roster change, so the branches' logs differ. The side with the longer log compares its root at the
  other's length, and answers with the subtrees that prove it. Both halt with a `log_conflict`. Tests:
  `branch_halts_on_meeting_a_much_longer_one_that_kept_the_newest_voters`,
  `branches_halt_whatever_the_numbers_of_their_epochs`, `log_conflict_verifies_exactly_where_two_certified_logs_differ`.
- **Its cost.** A new message and a new kind of proof, neither of which 0.3.0 reads. A voter whose log has a gap at that length leaves the comparison to the others.
- **Dropped attempts.** Sending the earliest retained certificate as well did not help. Comparing block times is unsound. A proof that includes
  the common roster needs a certificate that both sides may have dropped, and shows nothing once the voters have new ids.
