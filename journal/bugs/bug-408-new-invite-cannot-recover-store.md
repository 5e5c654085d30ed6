# A new invite could not recover a lost store

Found by the storage and history testers, both models. In a young group the member stayed `joining`, and nothing became final.

**Cause.** The invite pinned a roster that had signed no checkpoint, and the next one needed the lost voter.

**Fix.** An invite pins the roster of the last certificate.

**Test.** `lost_store_recovers_with_a_new_invite_of_a_young_group`.

**Invites of 0.2.0** still have the old pin. A member of the pinned roster that has no ledger also accepts the certificate which began that epoch, if a third of
the pinned roster signed it. That includes an honest voter, and only a stalled server offers it. `lost_store_recovers_with_an_invite_whose_roster_has_signed_no_checkpoint` shows it.

**Dropped attempts.** Accepting any certificate that leads to the pinned roster would let anybody forge the state. Trust from genesis would let a founder who has left do so.
