# Bug 2109: retries beside a blocked ticket used up a valid one

- **Found by** the stall tester, a model.
- **Symptom.** Five rejected purchases left a valid ticket of 20.00 unspendable.
- **Cause.** A rejection names no source, so each retry signed the same pair and used up offsets of both.
- **Fix.** The device never signs a set of sources again that the stall has refused for good. It tries the subsets, and otherwise refuses locally. At other stalls it avoids a blocked set if it can.
- **Test.** `blocked_ticket_costs_the_valid_one_beside_it_only_one_rejection` in `scenarios/purchases.rs` of the device simulation.
- **Cost.** A repeated purchase from a blocked ticket is an error, and no longer a rejected sale.
