# Bug 439: a customer three hops away never learns of its payment

**Found by** the core tester, a model.

**How it showed.** The till listed the sale, and the customer still showed it as pending after 70 s.

**Cause.** Carry requests are relayed, but sync takes one hop. The idle customer at the second hop had no reason to sync, and answered that nothing was new.

**Fix.** A waiting node that hears no voter sends a beacon to all members with its strict probes. A voter answers with its own, which makes every member that is behind sync.

**Test.** `a_customer_behind_idle_customers_learns_of_its_payments`, on 24 seeds with three to five hops. Its first four seeds passed without the fix.

**Rejected.** Probing whenever a neighbor probes lets two idle customers keep each other awake.

**Costs.** Such a purchase takes seconds per hop. Only a broadcast medium relays these beacons.
