# Bug 2144: a till with a corrected clock paid a lapsed purchase

- **Found by** the stall tester, a model.
- **Symptom.** A purchase was paid 35 s after its timeout, unmarked.
- **Cause.** The customer judged its deadline by the stall's clock alone.
- **Fix.** That of bug 2101: after its own timeout it only polls.
- **Test.** `till_that_restarts_with_a_corrected_clock_…` in `scenarios/purchases.rs` of the device simulation.
