# Bug 3542: three routes asked for a retry of a discarded entry

- **Found by** the tester of leads, a model, on real processes.
- **Symptom.** After the quota's discard, `requests/N`, `receipts/N` and `head?length=N` answered 503 for good. `entries` answered 409.
- **Cause.** Only the readers of pages told a discarded entry from one that awaits backfill.
- **Fix.** The three routes use the same rule.
- **Test.** `discarded_entries_are_missing_until_a_rejoin_fetches_them`.
