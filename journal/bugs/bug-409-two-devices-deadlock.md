# Two devices of one member deadlocked a renewal, or resumed without end

Found by the tester of earlier leads, a model. 20 of 60 groups stopped with "All have answered". Elsewhere the two devices took the vote from each other every few seconds.

**Cause.** Voters endorsed the two devices' cuts in different orders, and signed different ones. A store asked for a new id after each `Resume` of another store.

**Fix.** Endorsements rise in [ballots](../renewal-ballots.md). A store whose vote another device has taken follows the order until that device falls silent.

**Test.** `renewal_ends_with_either_of_two_devices_that_the_voters_heard_in_opposite_order`, `old_device_follows_while_its_replacement_votes_and_takes_over_when_that_stops`, and `signer/negotiation_check.rs`.

**Costs and dropped attempts.** Going back to the old device takes about 8 s longer.
