# Bug 726: a valid invite was ignored once the `Join` was signed

- **Found by** the core tester, a model.
- **Symptom.** Two newcomers used one invite without a quorum, and the second then joined with a new one. It halted with `join_rejected`,
  and its payment failed as `invite_used`.
- **Cause.** The fix of bug 152 replaced only an unsigned join that the ledger already refused. Otherwise `join` discarded the invite.
- **Fix.** The node stores each further invite. Once the refusal of the pending join is final, it signs a `Join` with the first that the
  ledger accepts. Replacing the join at once would be wrong: it may still execute, and the new invite may be the used one.
- **Cost.** A new table in the store, `engine.fallback_invites`.
- **Second fix.** The tester of the first, a model, found that a former host's payment had the nonce after the refused `Join`, and was rejected as `sender_closed`.
  A member now signs no request behind the unordered `Join` of an existing account. That costs one ordering delay per rejoin, and customers are exempt.
- **Tests.** `newcomer_joins_with_any_valid_one_of_its_invites` and `payment_of_a_former_host_follows_its_fallback_invite`.
