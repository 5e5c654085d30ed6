# Bug 2118: a returned customer never asked an idle stall

- **Found by** the tester of the core, a model.
- **Symptom.** The summary said to stay near the stall, and the purchase stayed unanswered there.
- **Cause.** Retries had stopped, and an idle stall sends nothing that restarts them.
- **Fix.** A purchase that is not left is polled again every 20 s.
- **Test.** `customer_that_returns_to_an_idle_stall_…` in `scenarios/purchases.rs` of the device simulation.
- **Cost.** A few datagrams of 80 bytes per 20 s for each such stall, until the customer leaves it.
