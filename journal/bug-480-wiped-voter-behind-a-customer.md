# Bug 480: a wiped voter that hears only a customer cannot pay

**Found by** a tester of the fix of [bug 427](bug-427-groups-do-not-form.md), a model. It also shows before that fix. **Still open.**

**How it showed.** On real processes, one of two voters lost its store and joined again with only a customer in range. It was current after about 8 s,
but stayed in `catching_up` with 2 missing entries and a pending payment for all 140 s. It paid 2 s after a voter came into range.

**Probable cause,** from reading and not traced. The request waits for the account's missed entries, which may hold its id. Backfill reaches only neighbors,
and a customer does not keep the whole log. By the code, a transfer on credit whose id has the status's `new_id_prefix` does not wait. That was not run.

**No fix was attempted.** The bug was reported shortly before the deadline for changes.

**Test.** `wiped_voter_pays_through_a_customer` is expected to fail.
