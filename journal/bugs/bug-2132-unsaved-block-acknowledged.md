# Bug 2132: a block that was only in memory was acknowledged and attested

- **Found by** the storage tester, a model.
- **Symptom.** On a full disk the second `collect` exited with 0, and `reissue` followed. After a restart the lost ticket paid 40.00.
- **Cause.** The device store showed a row after its write had failed.
- **Fix.** A revocation or segment becomes visible only once it is durable. Running stalls still refuse the ticket meanwhile.
- **Test.** `block_that_is_not_durable_is_neither_acknowledged_nor_attested`, and the simulation's `attestation` oracle.
