# Bug 2890: a restored author's leave dropped the expenses that it had got back

- **Found by** the membership tester, a model, on real processes.
- **Symptom.** Ann restored a backup, got three pending expenses back from Ben, and left. One to three of them never counted.
- **Cause.** The `Leave` did not wait for the entries that the store had yet to sign again (bug 2600). And a store that met the quorum at once took their first nonce before
  it had got them back, so the holder dropped them.
- **Fix.** The `Leave` waits for them, unless no voter holds the account's history. A restored store in a kitty also asks its neighbors for its account's runs before it signs
  anything, until three queries have brought no new one. A neighbor answers that even while its group is ordering.
- **Later fix.** The second test failed with four members once other changes had moved its timing. The quorum ordered Ann's first expense during her query, and Ben did not
  answer a summary below the final nonce. He now does, and an own run beyond her chain prolongs her query, up to 64 times, until she has caught up.
- **Not chosen.** Holders could keep displaced runs for their author. A leaver would still have to wait for them, and could not tell them from replayed ones without searching its history.
- **Tests.** `restored_author_signs_its_exchanged_expenses_again_before_it_leaves` and `restored_author_that_leaves_at_once_keeps_the_expenses_that_a_neighbor_holds`.
- **Cost.** The first entry after a restore waits for three times 250 ms and a round trip.
- **Limit.** A holder that is out of range then is not asked, and drops the runs once it sees that entry.
- **Later fix.** That holder now [lists the entries](../shown-entries.md) as `displaced`: `holder_lists_the_expense_that_its_restored_author_has_displaced_until_that_id_is_repeated`.
- **No complete fix.** Before the quorum, a holder out of range gives the store the same input as no holder. Afterwards its user has seen a final sum without the expense, and may have
  typed it again. That retyped expense and a second, equal one are the same input too, so signing the old entry then could count it twice.
  `restored_author_gets_its_expense_back_from_a_holder_that_returns_after_the_quorum` is expected to fail.
