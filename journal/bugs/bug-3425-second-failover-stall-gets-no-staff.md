# Bug 3425: a standby's second failover stall got no other staff

- **Found by** the device simulation, in seed 510016273.
- **Sequence.** A standby opens a failover stall, leaves it and the first stall, and joins both again. At the till's next outage it opens another failover stall. It votes in both.
- **Symptom.** The till never joined the second one, so the standby held the only copy of its sales.
- **Cause.** The invites to all failover stalls of one origin shared a timer, which the first stall's invites restarted.
- **Fix.** Each expiry of that timer sends the invites to all of them.
- **Test.** `till_of_two_failover_stalls_invites_the_staff_to_both`.
