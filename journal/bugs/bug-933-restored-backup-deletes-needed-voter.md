# Bug 933: a backup from before a rejoin let a needed voter delete its group

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** A member of a group of three left, made a backup, joined again and restored the backup. It showed `left`, and `delete --discard-records` succeeded.
  The other two then had no quorum until it joined again.
- **Cause.** `is_needed_leaver` trusted a closed account that no quorum had attested.
- **Fix.** Such a store counts as needed until the attestation, or for 24 hours after its last block. Customers are exempt, because they have no vote.
- **Cost.** After a restore or a move, a member that has really left must also come into range or wait that long.
- **Test.** `backup_with_a_closed_account_is_needed_until_an_attestation`.
