# Bug 453: a leaver that still voted was current while stale

- **Found by** models, as a lead from the code. The core tester, a model, also showed it on real processes.
- **Symptom.** A member that had left, and that the roster retained, showed `is_current` after a pause although it lacked a final payment.
- **Cause.** A closed account needed no proof of being current, because it can have no entry applied.
- **Fix.** While it has a voter id it proves that with an event, like any voter.
- **Test.** `retained_leaver_is_not_current_after_a_pause_until_it_holds_the_missed_entries`.
