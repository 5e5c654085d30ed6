# Bug 830: a lost leaver completed a renewal alone (unreleased)

- **Found by** an existing test after the fifth fix of bug 103, and by the device simulation as bug 878.
- **Symptom.** The other voters waited for good, with "All have answered".
- **Cause.** A lost store signs last. The leaver completed the renewal in the same step, was no longer needed, and turned its radio off before it had sent its signatures.
- **Fix.** A voter that gets no new id completes a renewal only after another has.
- **Test.** `leaver_that_loses_its_store_at_any_time_of_its_leave_does_not_stop_the_others`.
