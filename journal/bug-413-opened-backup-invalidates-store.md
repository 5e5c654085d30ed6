# Opening a backup ended the intact store's vote

Found by the storage tester, a model. An operator started a copy once to check it. The till then reported `too_few_intact_voters`.

**Cause.** The rolled-back store overwrote the counter as it opened.

**Fix.** It writes its generation beside the counter's mark, and replaces the mark only once it is verified or signs a purchase or a renewal.

**Test.** `intact_store_keeps_its_vote_after_its_backup_was_opened`, and the action `SwapBackup` of the model check.

**Costs and dropped attempts.** The first attempt did not write the counter at all. The store then counted as newly restored at each restart, and failed the requests that it had accepted since.
