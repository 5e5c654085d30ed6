# Bug 2148: a replayed `Redirect` made purchases lapse at a running till

- **Found by** the tester of guards, a model.
- **Symptom.** 6 of 40 purchases moved to an absent failover stall, and lapsed.
- **Cause.** A customer that had missed the till's first answers moved on any vendor-signed `Redirect`.
- **Fix.** A purchase moves only once the other stall has answered. A chosen id is withdrawn only after seven unanswered `Hello`s.
- **Cost.** One more round trip before a move.
- **Test.** `replayed_redirect_changes_no_purchase_at_a_till_that_misses_the_first_hellos`.
