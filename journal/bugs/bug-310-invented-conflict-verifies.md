# Bug 310: `verify` accepted an outsider's certificate conflict

- **Found by** the leads tester, a model.
- **Symptom.** Two certificates of an invented roster read as a verified conflict in an honest group.
- **Cause.** The file proves only that its keys signed both, and the finding implied more. Fork proofs did too, and a double draw
  did not name its issuer.
- **Fix.** Each finding states exactly what is proved. Requiring a chain from genesis would refuse every proof that a release has
  saved.
- **Test.** `proofs_without_a_chain_from_genesis_claim_no_membership`.
