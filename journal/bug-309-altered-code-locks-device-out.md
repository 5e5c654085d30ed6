# Bug 309: an altered stall code locked a device out of the stall

- **Found by** the proofs tester, a model.
- **Symptom.** After one code with another group key, purchases with the genuine code lapsed too, also after a restart.
- **Cause.** The store kept the first code's key and pin, which nothing authenticates.
- **Fix.** Until a join has fetched a ledger, the latest code replaces both, also when a purchase's id is repeated.
- **Test.** `genuine_code_pays_after_an_altered_one`.
- **Not changed.** The preview's "verified" covers the vendor and the payee, which an altered key leaves true. Covering the key
  needs a commitment in the genesis record, which released groups lack.
