# Bug 152: a valid invite was ignored after a used one

- **Found by** a tester of the fix, a model. A newcomer tried a used invite without a quorum, and then a new one. When the quorum returned, it halted with `join_rejected`.
- **Cause.** Since the fix of bug 147, a refused join stays pending until an attestation, and `rejoin` did not store a second admission. No release has the bug.
- **Fix.** Another invite replaces a pending join that the ledger refuses.
- **Test.** `valid_invite_replaces_a_used_one_whose_refusal_awaits_an_attestation`.
- **Not covered.** A node without a ledger cannot tell which invite is used, and keeps the first admission, as before.
