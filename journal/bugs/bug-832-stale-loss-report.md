# Bug 832: a member showed `too_few_intact_voters` after the till had recovered

- **Found by** a tester, a model, on a customer that had left.
- **Cause.** A sole voter's report of its lost store applied for 30 s whenever the member heard no gossip, also after the voter had signed events again.
- **Fix.** The voter's next event ends the report, and a node whose radio is off ignores it.
- **Test.** `member_that_leaves_after_the_sole_voter_has_recovered_does_not_report_the_loss`.
