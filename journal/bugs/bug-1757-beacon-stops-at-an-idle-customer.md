# Bug 1757: entries did not pass a line of idle customers

- **Found by** `a_customer_behind_idle_customers_learns_of_its_payments`, in 1 of 100 seeds.
- **Symptom.** A customer five hops from the till waits for over 70 s.
- **Cause.** Only a relayed beacon made the idle customers between them sync, and most of those were not relayed all the way. One that had synced told nobody.
- **Fix.** A node that reaches the length of a beacon sends its own to its neighbors.
- **Test.** That test.
