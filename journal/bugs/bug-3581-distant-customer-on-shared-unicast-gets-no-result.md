# Bug 3581: on `shared_unicast`, a customer beyond the staff's range got no result

- **Found by** the tester of radio changes, a model, on real processes.
- **Symptom.** A customer with a ledger leaves the range of four staff devices, and another customer hears all. Its purchase has no result after 50 s in 4 of 4 runs. Release 0.5.0 gives
  no result either, but orders the sale after 28 s.
- **Cause.** `Directory` keeps silent voters linked for 600 s, so the clock query and the carry requests went only to them.
- **Fix.** A customer's later attempts [take a relay](../relayed-customers.md). The result also needed the fix of [bug 3802](bug-3802-relayed-customer-gets-no-result.md).
- **Test.** `customer_that_leaves_the_range_of_the_staff_pays_on_a_shared_unicast_channel`.
- **Still open.** Of 864 simulated payments on `shared_unicast`, 1 has no result after 50 s. They cover seeds 1 to 32, three group sizes and three outages.
  It is the third payment of seed 5, with 4 staff devices that do not hear the payer and 14 customers. The two before it take 47 and 43 s. The seed was not traced, and
  [the attempts](../relayed-customers.md) have their numbers. `every_relayed_payment_on_a_shared_unicast_channel_has_a_result_within_the_timeout` is expected to fail.
