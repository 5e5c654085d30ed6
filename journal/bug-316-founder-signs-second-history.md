# Bug 316: the founder alone could have a kitty withheld (partly open)

- **Found by** reading the documented limits.
- **Symptom.** A closing statement from an early copy of the founder's device withheld the whole kitty.
- **Cause.** Every chain starts at the founder's key, and any conflict withheld a group with credit.
- **Fix.** In a conflict, a history that the founder closed before anybody joined is left out, and the proof is still written. A wider
  rule caused [bug 238](bug-238-member-history-replaces-founders.md). A second history with real or invented members still has the kitty withheld.
  The files cannot show which keys are real, and
  preferring more signers or a longer log would let the forgery win. Members can settle by leaving that file out.
- **Test.** `history_that_only_the_founders_key_signed_does_not_withhold_a_kitty`;
  `history_with_members_that_the_founder_invented_does_not_withhold_a_kitty` and
  `founders_copy_from_after_a_join_does_not_withhold_a_kitty` are expected to fail.
