# Bug 3820: `collect` did not report a standby that lacked a bulk list

- **Found by** the tester of the last fixes, a model, on real processes.
- **Symptom.** That of [bug 3623](bug-3623-block-misses-a-standby.md), with a list from `block-list --add`, if the standbys do not meet.
- **Cause.** Segments need no ordering, so the stall lacked no block, and its staff were not checked.
- **Fix.** The rule of 3623 also applies to a list with segments.
- **Test.** `each_standby_of_a_lost_till_must_hold_a_bulk_list`.
