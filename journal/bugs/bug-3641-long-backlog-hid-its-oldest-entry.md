# Bug 3641: a backlog of over 256 entries lost its oldest from the list of omitted ones

- **Found by** the client tester, a model, on real processes.
- **Symptom.** Ann counted Ben's expense and his 256 later payments during a stall. The others dissolved the kitty, and her final sum listed only the payments.
- **Cause.** The limit of [known entries](../shown-entries.md) per account was that of open expenses, which does not bound payments.
- **Fix.** It is 4,096, which covers every pending request of a store and of a lost one.
- **Test.** `every_pending_payment_of_a_store_and_of_a_lost_one_stays_known`. In the device simulation, a stalled voter's events held at most 220 payments.
- **Cost.** An author that keeps displacing its own entries can make each holder store 16 times as many.
