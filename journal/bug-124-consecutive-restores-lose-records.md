# Bug 124: two restores in a row lost final records

- **Found by** the core tester, a model.
- **Symptom.** In a group of two, Ben restored a backup as soon as the restored Ann showed `voting` again. 12,000 records were then on no node.
- **Cause.** The phase said that Ann's recovery was finished while Ben still held the only copy.
- **Fix.** With three or fewer voters, a lost or restored store stays `catching_up` until its log is durable. It votes and
  pays meanwhile. That phase ends at least 4 s later than before, which is the pause of backfill.
- **Limit.** Nothing brings back records whose last copy is overwritten before that.
- **Test.** `log_survives_restores_of_both_members_one_after_the_other`.

## Still open

A tester of the fix, a model, lost 6,000 records by restoring four voters in turn, and with two voters after an outage.
`log_survives_consecutive_restores_at_any_roster_size` is expected to fail.

Commit fc91cda fixes that case on real processes, and was undone: with it, seed 2 of
`random_faults_of_24_to_80_honest_members_on_the_default_radio_converge` needs 124 s to drain, which fails that test. The cause was not traced.
