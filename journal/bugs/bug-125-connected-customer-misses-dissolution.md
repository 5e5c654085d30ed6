# Bug 125: on unicast, connected customers missed their refund and the dissolution

- **Found by** the core tester, a model.
- **Symptom.** With four staff, eight customers and no fault, up to all eight were still `following` and current 60 s after the
  closing. A refunded ticket held 40.00 of 50.00.
- **Cause.** Above 8 neighbors a voter sends its turns only to voters, and gossip stops 2 s after the closing.
- **Fix.** The beacons for [absent members](bug-118-absent-member-misses-dissolution.md) cover it. The tester's script had failed
  4 of 4 runs on the emulator and 1 of 3 on UDP, and now passes 3 of 3 on each.
- **Test.** `customers_that_stay_in_range_learn_of_the_closing_over_unicast`.
