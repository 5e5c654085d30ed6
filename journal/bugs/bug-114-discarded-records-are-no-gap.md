# Bug 114: discarded records were no gap

- **Found by** the storage tester and the clients tester, both models.
- **Symptom.** After a quota discard `missing_entry_count` was 0, an export broke off after its status 200, a rejoined member
  never got the log back, and a till could not list its sales.
- **Cause.** The discard set one flag, which stopped backfill for good, and recorded no ranges.
- **Fix.** Reduced chunks become gaps. They are derived from the chunks, also when a store opens, which covers released stores and
  an interrupted discard. Backfill resumes once the account is a member again. A till keeps its staff's refunds, and lists sales
  from the records that it holds.
- **Cost.** Opening a store that was discarded scans its chunks. Other staff devices cannot list sales after a discard, and say
  so.
- **Tests.** `discarded_entries_are_missing_until_a_rejoin_fetches_them` and `till_lists_every_sale_and_refund_after_a_discard`.

## The first fix had a race

It resumed backfill at the first commit after the rejoin's change of phase, and an idle group may make no such commit. On real processes the member then
still reported its entries as discarded in at least 6 of 24 concurrent runs. The engine now resumes backfill when it updates the phase, and the first test checks that moment.
A wrong guess blamed the fix of bug 435.
