# Opening a backup ended the intact store's vote

Found by the storage tester, a model. An operator started a copy once to check it. The till then reported `too_few_intact_voters`.

**Cause.** The rolled-back store overwrote the counter as it opened.

**Fix.** It writes its generation beside the counter's mark, and replaces the mark only once it is verified or signs a purchase or a renewal.

**Test.** `intact_store_keeps_its_vote_after_its_backup_was_opened`, and the action `SwapBackup` of the model check.

**Costs and dropped attempts.** The first attempt did not write the counter at all. The store then counted as newly restored at each restart, and failed the requests that it had accepted since.

**Stores of format version 2.** The tester of the recovery fixes, a model, found that the first such store to open took the counter, although it signed nothing. Its mark is now provisional until the store is confirmed or its signer changes, and another such store may replace that mark. Test: `only_the_first_confirmed_store_of_version_2_votes_whichever_was_opened_first`.

**Up-to-date copies.** Such a copy matches the counter. An only voter's copy signed a `Resume` or a clock event as it started, or a `Suspend` as it stopped, so the original then lacked a
released event. It now signs none of them until it hears a member or has something to order. The `Resume` then goes into its first event, so the `Suspend` cannot remove it.
Tests: `only_voter_keeps_its_vote_after_a_current_copy_ran_without_a_request` and the two after it. On real processes the till sold again, whether it had been stopped or killed.

A copy of format version 2 took the counter with the `Resume` that it queued. An unconfirmed voter now queues none. Test: `suspended_store_of_version_2_keeps_its_vote_after_its_copy_was_opened`.
Keeping the mark provisional until that entry is ordered was not built: two copies could then share the entry, as in [bug 136](bug-136-copies-share-one-resume.md).

**What remains by design.** A copy that gets a request, hears a member, has unfinished ordering or finds the clock set back signs an event, and is the intact store from then on.
