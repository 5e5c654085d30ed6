# Bug 2761: a returning node counted an expense without listing it as provisional

- **Found by** the device simulation, seed 3933 at the time.
- **Symptom.** The completeness oracle found an acknowledged expense that was neither final nor among the provisional entries.
- **Cause.** The rows of entries that are not reported yet came from their records, and a checkpoint had skipped those.
- **Fix.** They also come from the ledger's expenses in that range.
- **Test.** None of its own: the oracle showed it on one of 4,000 seeds.
- **Cost.** None.
