# Bug 3541: a leaver's wake just after a dissolution ended in `left`

- **Found by** the tester of leads, a model, on real processes.
- **Symptom.** The leaver's balance and statement are right, but it shows `left` and keeps its gaps until another wake. A second wake during a fetch could also end within a second.
- **Cause.** The fetch ended at the `Dissolve`, before the closing certificate existed. A further wake did not renew the fetch's timeout.
- **Fix.** The fetch lasts until the group has closed or its timeout, which each wake renews.
- **Test.** `member_that_has_left_fetches_until_a_dissolved_group_has_closed`, which failed before the fix.
