# Bug 2129: `leave` kept the device's failover stall open

- **Found by** the tester of suspected losses, a model, and by the wallet's tester.
- **Symptom.** The standby printed `Left`, was switched off, and was still the only voter of its failover stall, which could then not be closed.
- **Cause.** `leave` covered one group, although the user never chose the other.
- **Fix.** Leaving a stall also leaves its failover stalls.
- **Test.** `standby_that_leaves_a_stall_hands_its_failover_stall_over`.
