# Bug 235: `buy` followed by `leave` did not deliver a ticket's block

- **Found by** the clients tester, a model.
- **Symptom.** A replacement ticket paid and left, and the lost ticket then paid at the same stall, 5 times of 5.
- **Cause.** The node offered blocks once per second, and only to a group that it was already following.
- **Fix.** A join passes the device's blocks to the engine, which has them ordered one at a time. The block of the device's own
  lost ticket travels in the purchase's request. `sleep` and `leave` wait up to 5 s for the others.
- **Test.** `blocks_reach_the_stall_before_their_carrier_stops_sleeps_or_leaves`.
- **Rejected.** Sending every block before the ledger arrives: the stall has most of them already.
