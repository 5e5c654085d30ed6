# Bug 3566: a displaced entry was listed as awaiting its author, who was present

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ann's sum stayed provisional after Ben's restore.
- **Cause.** An entry that she knew from an event counted as displaced only once its own nonce was consumed.
- **Fix.** It also does if its signed run is dropped, or if another entry has consumed the nonce of an earlier known one.
- **Test.** `entries_of_a_dropped_event_await_no_author_that_has_displaced_them`.
- **Limit.** A voter's plain payment behind two or more entries that change no debt can stay `awaits_author` until its author has made further entries.
