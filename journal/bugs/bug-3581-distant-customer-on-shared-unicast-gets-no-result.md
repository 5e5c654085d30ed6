# Bug 3581: on `shared_unicast`, a customer beyond the staff's range gets no result (open)

- **Found by** the tester of radio changes, a model, on real processes.
- **Symptom.** A customer with a ledger leaves the range of four staff devices, and another customer hears all. Its purchase has no result after 50 s in 4 of 4 runs. On broadcast or `unicast` it takes 4 to 18 s.
- **Against 0.5.0.** That release gives no result either, but orders the sale after 28 s. This code had not signed it after 50 s, so it is partly a regression.
- **Cause,** by reading. `Directory` keeps silent voters linked for 600 s, so the clock query is never flooded. No fix was tried.
- **Test.** None.
