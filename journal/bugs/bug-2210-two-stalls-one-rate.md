# Bug 2210: two stalls of one founder got one rate and one bank account

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** 140.00 was paid instead of 160.00, all to one account.
- **Cause.** A line, its rate and its columns were keyed by the founder.
- **Fix.** Each registered stall has its own line, whose `key` is still the founder's.
- **Test.** `each_stall_of_one_founder_has_its_own_rate_and_columns`, `batch_of_release_0_5_is_continued`.
- **Cost.** `payouts.csv` sums by key, so it omits the columns of rows that differ.
