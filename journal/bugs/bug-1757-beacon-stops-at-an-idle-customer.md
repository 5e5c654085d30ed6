# Bug 1757: entries did not pass a line of idle customers

- **Found by** `a_customer_behind_idle_customers_learns_of_its_payments`, in 1 of 100 seeds.
- **Symptom.** A customer five hops from the till waits for over 70 s.
- **Cause.** Only a relayed beacon made the idle customers between them sync, and most of those were not relayed all the way. One that had synced told nobody.
- **Fix.** A node that reaches the length of a beacon sends its own to its neighbors.
- **Test.** That test.

## Bug 3185: too few relayed beacons

The test still failed on 3 of 240 seeds. The waiting customer sent one relayed beacon about every 8 s, and over five hops at 20% loss only one in five brought a reply
far enough. It now sends three, unless it hears a beacon that is not behind its own. None of those 240 seeds fails. The cost is two more relayed messages of 28 bytes per series of strict probes.
