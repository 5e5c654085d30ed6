# Bug 2629: purchases lapse just after voters with skewed clocks have joined (open)

- **Found by** the second tester of the clients, a model.
- **Symptom.** With two of four clocks two minutes fast, the first two to four purchases are rejected as `lapsed`. They cost nothing.
- **Cause.** A new voter has no offset, so the group's clock jumps once both fast voters have an event in a block. Deadlines from before that have passed.
- **Attempt.** Taking the clock only from a vouching voter or a quorum (bug 1595) does not help, because the reading is right when it is given. A voter must get its
  offset before its events count, which is a new ledger rule, as for bug 473.
- **Test.** `purchase_does_not_lapse_just_after_voters_with_fast_clocks_have_joined`, which is expected to fail.
