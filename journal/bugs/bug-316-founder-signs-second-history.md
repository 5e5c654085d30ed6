# Bug 316: the founder alone could have a kitty withheld (partly open)

- **Found by** a model, in the documented limits.
- **Symptom.** A closing statement from an early copy of the founder's device withheld the whole kitty.
- **Cause.** Every chain starts at the founder's key, and any conflict withheld a group with credit.
- **Fix.** In a conflict, a history is left out if the founder alone closed it before anybody else could vote, and each of its other members has signed a
  contradicting one. The founder's key has then signed both, and nobody else claims anything in it. The proof is still written. A wider
  rule caused [bug 238](bug-238-member-history-replaces-founders.md).
- **Tests.** `history_that_only_the_founders_key_signed_does_not_withhold_a_kitty`, `founders_copy_from_after_a_join_does_not_withhold_a_kitty`,
  `founders_history_is_not_left_out_while_one_of_its_members_has_signed_no_other`.
- **Still open.** A second history with invented members has the kitty withheld:
  `history_with_members_that_the_founder_invented_does_not_withhold_a_kitty` is expected to fail.

## Why no rule on the files can fix the rest

1. Let H be a kitty's history, in which the founder owes member A. The founder generates a key B, and runs the group again from genesis with B in place of A,
   and with the same names, amounts and times. It holds every key that signs this history G.
2. `settle` gets a closing statement of each, exported by A and by B.
3. If instead B is the real member and the founder generated A, `settle` gets the same two files. Keys are random, and the genesis record names only the founder.
4. So its output is the same in both cases, and any debt that it lists is false in one of them. It can list only true debts, or always list the debts, but not both.

The founder can copy any number of members, signers and records, so no preference for more of them helps: `symmetric_histories_of_a_real_and_an_invented_member_list_no_debt`.
Only an input that the founder does not control breaks the symmetry, such as a member's own key. `huddle statement` on a member's device has that, and lists the
true debts. So does `settle` without the founder's file. The founder is the whole roster of epoch 0, so this attack exceeds the one-third bound.
