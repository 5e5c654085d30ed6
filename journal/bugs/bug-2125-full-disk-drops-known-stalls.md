# Bug 2125: after a full disk, statements named no other stall

- **Found by** the storage tester, a model.
- **Symptom.** `settle` exited with 0 and owed 2.00 of 32.00.
- **Cause.** The engine held a copy of the known stalls, which its restart after a full disk dropped.
- **Fix.** Engines read the known stalls and the blocks from the device store at each use.
- **Test.** `statement_names_the_known_stalls_after_a_full_disk`, and the simulation's `attestation` oracle.
