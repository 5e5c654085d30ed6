# Bug 727: a leaver passed a barrier with old balances

- **Found by** the core tester, a model.
- **Symptom.** Out of range during its handover, a leaver answered `accounts?barrier=true` without a final refund.
- **Cause.** The group orders nothing from a closed account without a vote, so that account passed every barrier without a proof.
- **Fix.** A client's barrier then fails with `not_caught_up`, as it already did with the radio off, unless the group is dissolved.
- **Cost.** It fails in range too. A read without `barrier` still answers.
- **Test.** `closed_account_passes_a_barrier_only_with_a_vote_or_after_a_dissolution`.
