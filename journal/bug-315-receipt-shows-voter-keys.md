# Bug 315: a `--parties-only` receipt shows the voters' keys (open)

- **Found by** the leads tester, a model.
- **Symptom.** The receipt held the keys of all three other members, but no name or balance of theirs.
- **Cause.** Its certificates name their signers.
- **Fix.** None. An Ed25519 signature is checked against its key, and the signed checkpoint holds the whole roster. Hiding them
  takes threshold signatures or a zero-knowledge proof, which is another certificate format. Without the certificates the receipt
  proves nothing.
- **Test.** `receipt_without_its_statement_shows_no_other_voters_key` is expected to fail.
