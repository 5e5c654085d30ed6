# Bug 2403: an absent voter's old events released a needed leaver

- **Found by** the tester of suspected faults, a model, on real processes.
- **Cause.** The `Leave` was signed in a minority. Another voter there created events after it, which were ordered after the outage and counted as presence. A `Suspend` had the same effect.
- **Fix.** [Probes of the quorum](../quorum-probes.md), which also has the cost.
- **Test.** `old_events_of_an_absent_voter_release_no_needed_voter`. Before the fix, all 12 seeds stalled.
