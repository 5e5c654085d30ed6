# Bug 877: a renewal with a restored leaver never agreed on a cut

- **Found by** the device simulation.
- **Symptom.** All voters answered, and showed `renewal_needs_all_voters` for good.
- **Cause.** The leaver's backup showed its account as closed, so it stopped its gossip. It announced a cut, but neither fetched nor served the events in which the cuts differed.
- **Fix.** A node gossips while the roster holds its key under a lost id.
- **Test.** `restored_leaver_exchanges_the_events_of_a_renewal_that_needs_it`.
