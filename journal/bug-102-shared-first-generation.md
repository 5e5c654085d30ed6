# A backup matched the counter of a new device

Found by the ordering tester, a model. A founder joined on a new device, restored an early backup there, and confirmed a deposit with 1 of 4 voters.

**Cause.** Every new store started with the same generation.

**Fix.** The first generation is random. A counter that 0.2.0 left at the shared value verifies only a store that has exactly that generation.

**Test.** `early_backup_of_a_founder_does_not_match_the_counter_of_a_join_on_a_new_device`, and the mutation `SharedFirstGeneration` of the model check.

**Costs and dropped attempts.** A 0.2.0 backup from before the founder's first event still matches the counter of a join that 0.2.0 started. Those are the same bytes as an unused group that is upgraded.

**Still open.** The operator tester, a model, named an untried fix for that case: a counter at the shared generation could verify nothing until `confirm-upgrade`.
