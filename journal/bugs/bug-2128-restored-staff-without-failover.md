# Bug 2128: restored staff never failed over or rejoined

- **Found by** the tester of suspected losses, a model.
- **Symptom.** A standby that was restored from before its failover stall opened no other. A restored third device never joined the failover stall again.
- **Cause.** The record of a known stall outlasts its store, and counted as "opened" and "joined". The founder also stopped inviting members.
- **Fix.** Both decisions read the recorded end and the store's presence. The founder keeps inviting staff that have not left.
- **Cost.** One invite per other staff device every 16 s while a failover stall runs, about 250 bit/s each.
- **Test.** `standby_that_has_lost_its_failover_stall_in_a_restore_opens_another` and `staff_that_are_restored_from_before_a_failover_join_its_stall_again`. The simulation's `failover` oracle no longer exempts restores and deletions.
