# Bug 507: a stream stayed silent after a backfill

- **Found by** the clients, history and membership testers, all models.
- **Symptom.** A stream of an idle group had sent 14 of 3,016 entries 30 s after the backfill.
- **Cause.** Filling a gap produced no notification.
- **Fix.** A commit that changes the gaps produces `StatusChanged`.
- **Test.** `backfill_in_an_idle_group_notifies_subscribers`.
