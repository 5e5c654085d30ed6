# Bug 124: two restores in a row lost final records

- **Found by** the core tester, a model.
- **Symptom.** In a group of two, Ben restored a backup as soon as the restored Ann showed `voting` again. 12,000 records were then on no node.
- **Cause.** The phase said that Ann's recovery was finished while Ben still held the only copy.
- **Fix.** With three or fewer voters, a lost or restored store stays `catching_up` until its log is durable. It votes and
  pays meanwhile. That phase ends at least 4 s later than before, which is the pause of backfill.
- **Limit.** Nothing brings back records whose last copy is overwritten before that.
- **Test.** `log_survives_restores_of_both_members_one_after_the_other`.
