# Bug 552: bug 527 remained while the log had a gap

- **Found by** the clients tester, a model. Directly after `wake`, a split among all under the id of a split among two printed "Final".
- **Cause.** A listed split passed for a split among all whenever the node lacked the records or archived accounts that show who was open.
- **Fix.** It passes only once they show that it omits nobody. Until then a stored id is a conflict, and a request after a restore waits.
- **Cost.** During backfill, a split among all also conflicts with the id of a split that listed everybody.
- **Test.** `split_among_all_does_not_get_the_result_of_a_split_among_some_during_backfill`. It passes without the wait after a restore, which
  `split_among_all_after_a_restore_waits_for_backfill_and_gets_the_result_of_a_split_that_listed_all` requires: without it the split executes twice.
