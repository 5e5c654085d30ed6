# Bug 2629: purchases lapse just after voters with skewed clocks have joined (open)

- **Found by** the second tester of the clients, a model.
- **Symptom.** With two of four clocks two minutes fast, the first purchase of each customer is rejected as `lapsed`. They cost nothing.
- **Cause.** A new voter has no offset, so the group's clock jumps once both fast voters have an event in a block. Deadlines from before that have passed.
- **Attempt.** Taking the clock only from a vouching voter or a quorum (bug 1595) does not help, because the reading is right when it is given. A voter must get its
  offset before its events count, which is a new ledger rule, as for bug 473.
- **Partial fix.** A customer kept its old reading for 2 s, so two or three of its purchases lapsed in 12 of 16 simulated runs. After a lapse it now reads the clock again, and at most one does.
- **Considered, not built.** A fast voter could subtract its lead from its timestamps for good, but those also date the records, so a till with a wrong clock would misdate the whole stall. The till could keep customers waiting during the change, but one that has just heard it signs all the same.
- **Test.** `customer_whose_purchase_has_lapsed_reads_the_clock_again`, and `purchase_does_not_lapse_just_after_voters_with_fast_clocks_have_joined`, which is expected to fail.
