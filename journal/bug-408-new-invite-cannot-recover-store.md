# A new invite could not recover a lost store

Found by the storage and history testers, both models. In a young group the member stayed `joining`, and nothing became final.

**Cause.** The invite pinned a roster that had signed no checkpoint, and the next one needed the lost voter.

**Fix.** An invite pins the roster of the last certificate.

**Test.** `lost_store_recovers_with_a_new_invite_of_a_young_group`.

**Costs and dropped attempts.** An invite that 0.2.0 issued still has the old pin; the test after that one is expected to fail. Its holder must delete the group and use a new invite. Accepting any certificate that leads to the pinned roster would let anybody forge the state.
