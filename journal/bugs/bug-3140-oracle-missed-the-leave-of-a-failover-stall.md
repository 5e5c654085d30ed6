# Bug 3140: the simulation expected a join of a failover stall to outlast a leave

- **Found by** the device simulation, seed 300002397.
- **Symptom.** The oracle `membership` reported that a join had no effect.
- **Cause.** An error of the simulation. The device joined a failover stall, and then left the original one. That call also leaves its failover stalls, as documented, and both entries were applied.
- **Fix.** The simulation records a leave for each failover stall that the call has started to leave, and the oracle checks that instead.
- **Test.** `leave_of_a_stall_replaces_the_join_of_its_failover_stall`.
