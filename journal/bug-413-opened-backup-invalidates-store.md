# Opening a backup ended the intact store's vote

Found by the storage tester, a model. An operator started a copy once to check it. The till then reported `too_few_intact_voters`.

**Cause.** The rolled-back store overwrote the counter as it opened.

**Fix.** It writes its generation beside the counter's mark, and replaces the mark only once it is verified or signs a purchase or a renewal.

**Test.** `intact_store_keeps_its_vote_after_its_backup_was_opened`, and the action `SwapBackup` of the model check.

**Costs and dropped attempts.** The first attempt did not write the counter at all. The store then counted as newly restored at each restart, and failed the requests that it had accepted since.

**Stores of format version 2.** The tester of the recovery fixes, a model, found that the first such store to open took the counter, although it signed nothing. Its mark is now provisional until the store is confirmed or its signer changes, and another such store may replace that mark. Test: `only_the_first_confirmed_store_of_version_2_votes_whichever_was_opened_first`.

**Open.** An up-to-date copy of an only voter's store matches the counter, and signs its `Resume` as it starts, so the original then lacks a released event. Postponing that `Resume` would leave the `Suspend` in force while the voter orders others' entries, which could remove it from the roster. That was not built. Test: `only_voter_keeps_its_vote_after_a_current_copy_ran_without_a_request`.

A copy of format version 2 that was stopped in order still takes the counter, probably because it queues a `Resume`, which changes its signer. The first test missed that. Test: `suspended_store_of_version_2_keeps_its_vote_after_its_copy_was_opened`.
