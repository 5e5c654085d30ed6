# Bug 2401: an absent joiner or sleeper replaced a woken voter

- **Found by** the core tester, a model, on real processes. The group then stopped with all its earlier voters awake and in range.
- **Cause.** The `Resume` was signed without a quorum, and ordered when a retained sleeper woke. The planner replaced that sleeper by the signer, who was gone.
- **Fix.** [Probes of the quorum](../quorum-probes.md), which also has the cost.
- **Tests.** `absent_joiner_replaces_no_woken_voter` and `sleepers_that_woke_without_a_quorum_replace_no_woken_voter`. Before the fix, 11 and 3 of their 12 seeds stalled.
