# Bug 147: a paid id read `failed` after a restore or wipe, if the first neighbor lagged

- **Found by** the core tester, a model. The neighbor's log ended between the member's leave and rejoin (`not_member`), or before its first join
  (`invite_used`, and the node halted). The answer stayed after the network healed.
- **Cause.** The node failed requests once it had reached one neighbor's log length, and a closed account counted as current without a proof.
- **Fix.** A restored store treats its account as closed, and an unverified one its join as refused, only once a quorum of its ledger's roster has signed
  log lengths that the ledger has reached: `engine/attestation.rs`.
- **Tests.** `restored_store_fails_no_paid_id_by_a_log_that_ends_before_its_rejoin`, `empty_store_fails_no_paid_id_by_a_log_that_ends_before_its_first_join`,
  and the seeded test beside them.
- **Rejected design.** A salted entry is the usual proof, but a key without an account cannot have one ordered.
- **Cost.** Two new messages in wire version 5. The refusal of an invite or ticket takes one more round trip, and waits while there is no quorum.
  A restored member that has left keeps its radio on until it has heard a quorum, after each start.
- **Limit.** The attestation is weaker than an ordered entry: it can miss an entry that is final at no voter of the attesting quorum.

**Second fix.** A voter now answers only after a barrier of its own, so its length covers every entry that was final anywhere at the query. A query therefore wakes an idle group.
`voters_attest_their_log_lengths_only_after_ordering_an_event` checks that mechanism. No test has produced the wrong answer itself.
