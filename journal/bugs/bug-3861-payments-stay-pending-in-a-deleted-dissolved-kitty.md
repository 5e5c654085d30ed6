# Bug 3861 (open): payments stay pending in a dissolved kitty that every member has deleted

- **Found by** the device simulation, on seed 550015108. Seed 550003123 has the same symptom after one member's deletion.
- **Symptom.** A device shows `Dissolved` with missing entries. Its two payments wait for `own_history` until the run ends, and its debts stay provisional. The `convergence` and `debts` oracles fail.
- **Sequence.** Both members delete the dissolved kitty, and join it again with old invites. One submits the payments before it learns of the dissolution. No money moves.
- **Cause.** Untraced beyond the sequence. Both devices lack entries after the deletions, so it resembles [bug 433](bug-433-requests-wait-without-notice.md):
  only the missed entries show whether an id has executed.
- **Tried.** No fix, because the protocol was frozen.
- **Test.** `submissions_end_in_a_dissolved_kitty_whose_entries_every_member_has_deleted` in `tests/seeds.rs` of the device simulation runs the seed, and is expected to fail.

| Time, in s | Event |
| --- | --- |
| 5.0 | The kitty dissolves, both members having left. |
| 12.0 | Member 0 deletes it, and joins again at 14.0 s. |
| 14.1 | Member 1 deletes it while member 0 still lacks entries. |
| 33.4 | Member 1 joins again, repeats a rejected payment, and submits a new one. |
| 53.0 | Member 1 shows `Dissolved`, with both payments pending. |
