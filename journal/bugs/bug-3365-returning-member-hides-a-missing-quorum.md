# Bug 3365: a returning member showed no missing quorum

- **Found by** the tester of the clients, a model, on real processes.
- **Symptom.** A member woke in a group without a quorum. It showed `catching_up` and `needed_voter_count` 0 for good, and passed its expense to nobody for up to a minute.
- **Cause.** The node counted the missing voters in the roster that it reports. That is the one from before its sleep until it is current, which needs a quorum.
- **Fix.** Every count of missing voters uses the ledger's roster. `missing_voters` can therefore name a voter that `voters` does not list yet.
- **Test.** `returning_member_counts_the_needed_voters_of_the_present_roster`.
