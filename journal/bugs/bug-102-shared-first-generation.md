# A backup matched the counter of a new device

Found by the ordering tester, a model. A founder joined on a new device, restored an early backup there, and confirmed a deposit with 1 of 4 voters.

**Cause.** Every new store started with the same generation.

**Fix.** The first generation is random. A counter that 0.2.0 left at the shared value verifies only a store that has exactly that generation.

**Test.** `early_backup_of_a_founder_does_not_match_the_counter_of_a_join_on_a_new_device`, and the mutation `SharedFirstGeneration` of the model check.

**Second fix.** A 0.2.0 backup from before the founder's first event still matched the counter of a join that 0.2.0 had started. As the operator tester, a model, proposed,
a store with the shared generation is now unconfirmed. Tests: `store_with_the_shared_generation_confirms_nothing_until_its_user_confirms_the_upgrade`, and the mutation
`TrustSharedGeneration`. On real processes of 0.2.0 and this build the deposit stays pending; 0.3.0 confirmed it.

**Cost.** A group that 0.2.0 founded and never used has the same bytes, so it needs `huddle confirm-upgrade` once.
