# Bug 2130: a staff invite after a failover never completed

- **Found by** the tester of suspected losses, a model.
- **Symptom.** The new staff device stayed in `joining`.
- **Cause.** The invite was that of the first stall, whose only voter was lost.
- **Fix.** The command and the wallet invite to the stall that serves customers, as they do for price codes.
- **Cost.** An invite waits up to 2 s for a silent till.
- **Test.** `failover_stall_has_its_own_order_numbers_and_admits_new_staff`, and a browser test in `failover.test.js`.
