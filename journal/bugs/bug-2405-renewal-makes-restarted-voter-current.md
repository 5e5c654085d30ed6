# Bug 2405: after a renewal, a restarted voter called an old balance current

- **Found by** the core tester, a model, on real processes. The voter was killed or paused after it had signed the renewal.
- **Cause.** It registered the stored `Resume` of the renewal as a salted entry of the new run, and then found it in the log.
- **Fix.** Only a salt that is drawn in the same step counts for freshness. A renewed voter proves its state by its first event.
- **Test.** `voter_that_stops_at_any_stage_of_a_renewal_calls_no_old_state_current` stops a lost or an intact voter at 32 times. Before the fix, 6 kills of the lost one failed.
- **Cost.** A restored voter is current one ordering later.
