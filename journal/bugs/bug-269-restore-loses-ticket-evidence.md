# Bug 269: a restore kept a refund spendable and lost its evidence

- **Found by** the operator tester, a model.
- **Symptom.** After a purchase of 40.00, a backup, a refund and a restore, `ticket evidence` saved no file. With the stall's statement from
  before the refund, `settle` paid 90.00 from a ticket of 50.00 and showed its holder as overdrawn.
- **Cause.** Since the fix of bug 208 the state directory kept the return. Its evidence was only in the data directory.
- **Fix.** The evidence is written to both before the value is spendable. If the copies differ, the one that verifies with the longer log
  is listed, and replaces the other at the next start. That also copies the evidence of earlier releases.
- **Rejected.** Exporting it again after a restore: the restored device may lack the group, or never hear it again.
- **Cost.** One more synced file write per return, and a second copy on disk. Evidence that a restore removed before the upgrade does not
  come back; the holder's `statement` of that group takes its place.
- **Test.** `latest_evidence_outlasts_a_missing_stale_or_corrupt_copy_in_either_directory` in `huddle-node/src/ticket_file/tests.rs`.
