# Bug 2402: an absent voter's pooled `Resume` released a needed leaver

- **Found by** the core tester, a model, on real processes. Three present members of four stopped ordering.
- **Cause.** A voter slept and woke without a quorum, and a neighbor held its entries. The planner counts a voter with an ordered `Resume` as present.
- **Fix.** [Probes of the quorum](../quorum-probes.md), which also has the cost.
- **Test.** `pooled_entries_of_an_absent_voter_release_no_needed_leaver`. Before the fix, all 6 seeds stalled.
