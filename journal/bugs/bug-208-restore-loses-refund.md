# Bug 208: a restore lost refunded ticket value

- **Found by** the storage, stalls and history testers, all models.
- **Symptom.** After a purchase of 30.00, its refund and a restore, a ticket of 50.00 showed 20.00.
- **Cause.** The ticket counter held only the signed offset.
- **Fix.** Version 3 of the counter holds the whole usage, is written first and prevails. It also keeps the highest offset so far, by
  which it recognizes a file that is newer than itself.
- **Rejected.** Merging the ranges of file and counter: a freed draw in a backup would overlap a later one for another group.
- **Cost.** Release 0.2 refuses the new counter.
- **Test.** `every_backup_has_the_true_remaining_value` in `huddle-node/src/ticket_file/tests.rs`.
