# Bug 2871: after the upgrade, a standby sold after the close

- **Found by** the second stall tester, a model.
- **Symptom.** A standby that had closed and deleted its failover stall under 0.5.0 opened another. No release had this fault.
- **Cause.** The fix of bug 2128 took a missing store without a recorded end for a restore, and 0.5.0 records no end.
- **Fix.** A row marks each own stall whose end would be recorded. A missing store without that row forbids a failover, as in 0.5.0.
- **Failed attempt.** The row was first written after the stall had opened. One of 2,000 seeds showed that a failed opening then forbade all failovers.
- **Cost.** A standby that lost its failover stall in a restore under 0.5.0 still opens no other.
- **Test.** `standby_that_deleted_its_closed_failover_stall_under_release_0_5_0_opens_no_other`.
