# Bug 2325: `debts` on an archive omitted unpaid splits

- **Found by** the tester of suspects, a model.
- **Symptom.** Ann paid Ben 4.00 as final, although he owed her a share of 15.00.
- **Cause.** Before version 5 a split is an open request, and only expenses count.
- **Fix.** The view lists the unpaid requests and is provisional. Counting them would count plain requests too: the state does not tell them apart.
- **Test.** `unpaid_split_of_an_archive_is_listed_and_keeps_its_sum_provisional`.
- **Cost.** The user adds them.
