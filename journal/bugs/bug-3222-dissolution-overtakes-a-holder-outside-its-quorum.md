# Bug 3222: a dissolution overtook a holder that its quorum did not need

- **Found by** the kitty tester, a model, on real processes, in the fix of bug 2760.
- **Symptom.** With ten voters and 20% loss, the closed kitty had three or none of the four expenses that a present voter held.
- **Cause.** The notice orders only the runs of the voters whose events order it. In two traced runs the holder carried its runs 1.2 and 1.7 s before the `Dissolve` was signed,
  and they were not ordered. Its events followed one of the absent author, which the others probably had yet to fetch.
- **Fix.** After its barrier, the sender asks its neighbors for their runs until five summaries have brought no new one, and waits until those are ordered. That needs no event of the holder,
  and so covers one without a vote too.
- **Wrong guess.** The holder had skipped the run that the author's own event covered, which looked like the cause. But its event cites that one, so they are ordered together.
- **Failed attempts.** Always querying made a complete group's dissolution too slow for an existing test. Counting a voter as present by its last verified event
  failed 4 of 12 runs, because the holder relays the absent author's old events.
- **Not chosen.** Waiting for an event of every voter that is heard needs a timeout as well, and misses a holder without a vote.
- **Test.** `dissolution_follows_the_expenses_that_a_neighbor_outside_the_quorum_holds`.
- **Cost.** Unless every member is a voter that was heard directly within 2 s, a dissolution or a vote for one waits five more times 250 ms and a round trip. A holder answers at up to four messages per second, outside the exchange's share of airtime.
- **Limit.** At 20% loss all five queries miss a holder in 0.6% of cases, by calculation. A holder out of direct range, or on 0.5.0, is not reached.
- **Later fix.** Such a holder showed the closed kitty's sum as final, without the expense and without a word. It now [lists it](../shown-entries.md) as `dissolved`, in `debts` and with its statement:
  `holder_lists_the_expense_that_a_dissolution_has_overtaken`.
- **No complete fix.** A holder whose answers do not arrive gives the host the same input as one that holds nothing, and so does one on 0.5.0. Waiting for every member would keep
  a kitty with an absent one open for good. `dissolution_follows_the_expense_of_a_holder_out_of_range` is expected to fail.
