# A rate-limited `Resume` was repeated in every block

Found by the core tester, a model. Twelve sleeps and wakes of a sole voter added about 290 rejected entries to the log.

**Cause.** The engine retried `ResumeRateExceeded` with no backoff.

**Fix.** While its ledger shows the limit as exceeded, a node signs one `Resume` per 5 s. The first after a wake is exempt, because it makes the node current even if it is rejected.

**Test.** `rate_limited_resume_is_not_repeated_in_every_block`.

**Costs and dropped attempts.** In an idle group a rate-limited member regains its vote up to 5 s later. Some rejected entries remain, since only a block advances the time that the limit uses.
