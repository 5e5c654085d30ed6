# Bug 315: a `--parties-only` receipt shows the voters' keys (open)

- **Found by** the leads tester, a model.
- **Symptom.** The receipt held the keys of all three other members, but no name or balance of theirs. The genesis record also shows the founder's name.
- **Cause.** Its certificates name their signers.
- **Fix.** None. No selection of the data that a group signs can both prove finality and hide the keys:
  1. The verifier knows only the group id. The parties alone can sign anything, so the proof needs signatures of a quorum, in events or on a
     checkpoint. In a group of four, a quorum of three has a voter that is no party.
  2. Checking an Ed25519 signature hashes the signer's key with the message, so it takes that exact key. A blinded key needs a new signature by its owner.
  3. That key is the account's. Execution puts the account's key into the roster, and a restart replays it, so a separate voting key would change the log of
     every released group.
  4. A voter that did not sign cannot be left out either: the signed digest is one hash over the checkpoint with its whole roster, and the group id is one over
     the genesis record.
- **Considered.** A second signature under a one-time key proves nothing until that key is linked to the roster, which shows the roster. A threshold key needs a
  distributed key generation in each epoch and a chain of handovers from the founder, which no existing group has. An attestation by the founder alone needs the
  founder to be present, and replaces the quorum by one device.
- **Not ruled out.** A zero-knowledge proof of the whole verification, over Ed25519 and BLAKE3, would need no change of the ledger. It was not built.
- **Test.** `receipt_without_its_statement_shows_no_other_voters_key` is expected to fail.
