# Bug 3700: a restored voter waited for good for records that no member could prove

- **Found by** the device simulation, in seed 530000129.
- **Sequence.** One voter holds positions 0 to 4, and lacks position 5. The other, which holds it, loses its store. It stays in `catching_up` for good.
- **Cause.** A page ended at the server's first missing record, and its proof needed that record's hash. So the server answered no query for positions 0 to 5.
  Its `GapReply` tested only the first record, which it can prove, and so never said that it lacks the gap.
- **Fix.** A page that cannot be proven ends before the subtree that the gap overlaps. The requester gets positions 0 to 3, and the next reply says that the rest is lost.
- **Test.** `wiped_voter_finishes_its_restore_if_a_gap_leaves_held_records_without_a_proof`, which times out without the fix.
- **Cost.** A server that cannot answer a query scans the page a second time.
