# Bug 2404: a woken member that heard nobody stalled a roster of two

- **Found by** the tester of suspected faults, a model, on real processes.
- **Cause.** Only a node that saw a roster of two probed it. This one had slept at a larger roster.
- **Fix.** [Probes of the quorum](../quorum-probes.md), which also has the cost.
- **Test.** `woken_member_that_hears_nobody_gets_no_vote`. Before the fix, both seeds stalled.
