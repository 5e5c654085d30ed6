# Bug 124: two restores in a row lost final records

- **Found by** the core tester, a model.
- **Symptom.** In a group of two, Ben restored a backup as soon as the restored Ann showed `voting` again. 12,000 records were then on no node.
- **Cause.** The phase said that Ann's recovery was finished while Ben still held the only copy.
- **Fix.** With three or fewer voters, a lost or restored store stays `catching_up` until its log is durable. It votes and
  pays meanwhile. That phase ends at least 4 s later than before, which is the pause of backfill.
- **Limit.** Nothing brings back records whose last copy is overwritten before that.
- **Test.** `log_survives_restores_of_both_members_one_after_the_other`.

## Second fix

- **Found by** a reviewing tester, a model. Four voters that restored one after the other still lost 6,000 records, and two did after an outage.
- **Wrong guesses.** That a larger roster has enough copies, and that two unanswered queries mean that nobody holds the records.
- **Fix.** The wait applies at any roster size. After two failed queries the node sends a `GapQuery`, and gives up only if a quorum holds no part of its gaps.
- **Cost.** Two new messages. In a busy group, a restored or archived member shows `catching_up` for as long as its backfill takes.
- **Limits.** Replies are unsigned.
- **Tests.** `log_survives_consecutive_restores_at_any_roster_size`, `outage_does_not_end_the_wait_for_a_restored_log` and
  `wait_for_a_restored_log_ends_if_the_voters_lack_it_too`.

## Undone once, then kept

The fix was first undone because a campaign run of 56 members with seven restored or wiped stores then drained in 124 s, against a limit of 90 s.
A trace showed that three restored members were waiting for backfill, which is [slow in a large group](bug-120-backfill-starves-under-load.md).
The fix stays, because ending that phase early loses records. The run keeps its seed and limits, and passes since backfill was fixed.
