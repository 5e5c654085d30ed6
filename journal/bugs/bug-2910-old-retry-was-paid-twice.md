# Bug 2910: a retry after ten minutes was paid twice at one till

- **Found by** the tester of the fixes to retries, a model, on real processes.
- **Symptom.** The till had applied the first attempt and its answer was lost. Nobody was told of the pair.
- **Cause.** The fix of bug 2852 applied the window for linking to the wait at the same stall.
- **Fix.** A purchase awaits an unanswered one of its amount at its stall, at any age.
- **Test.** `retry_of_any_age_awaits_the_unanswered_purchase_at_its_stall`.
