# Bug 510: a node that lagged by a moment gave final refusals

- **Found by** the clients tester and the tester of earlier leads, both models.
- **Symptom.** 12 of 72 transfers to a newcomer got `unknown_account`, and 20 of 50 answers to a new position were refused.
- **Cause.** A current node judged by its own ledger at once. Only a request that had waited got a barrier, and only for its payee.
- **Fix.** Every error that a later entry can remove waits for a barrier, which reuses the proof of being current and so works
  without a vote. That also covers receipts, payment requests by position, a new host's invites and members' names.
- **Option not built.** Accepting every such request and failing it later would turn a mistyped key from an error into a used id.
  So the node waits up to 3 s before it answers.
- **Cost.** A true refusal takes one ordering and wakes an idle group. A non-voter's leaves a `Barrier` entry in the log.
- **Tests.** `requests_that_name_a_missed_entry_are_applied`, `member_that_missed_a_join_pays_the_newcomer`,
  `unknown_payee_fails_at_voters_and_followers_and_delays_no_later_request` and `barrier_passes_only_with_every_earlier_final_entry`.
- **Second fix.** `ticket_exhausted` and the other errors of a draw waited for no barrier, although a refund, a top-up or a transfer
  removes them. They do now, also in `pay_stall`, which had bypassed the node's check. A customer that lacks funds and is out of range
  now sees a pending purchase that lapses, and not an error. Tests: `purchase_spends_a_final_refund_that_the_customer_has_not_received_yet`,
  `purchase_spends_a_final_credit_that_the_customer_has_not_received_yet`, and on real nodes
  `shortfall_is_an_error_in_range_and_leaves_the_id_unused` and the browser test "a purchase from a refund that has not arrived yet".
