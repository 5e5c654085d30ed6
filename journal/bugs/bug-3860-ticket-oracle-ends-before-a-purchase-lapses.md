# Bug 3860 (open): the ticket oracle stops waiting one second before a purchase lapses

- **Found by** the device simulation, on seed 550017261.
- **Symptom.** The `tickets` oracle reports a value of 306 that is neither spent nor spendable.
- **No value is lost.** A pending purchase holds it, and it returns to the ticket without a settlement.
- **Cause.** A customer signs a purchase with the default timeout of 60 s as the only till crashes, and then leaves the stall. The device
  [sends such a request only once the stall must reject it](../../docs/customers.md). The oracle's `RETURN_TIMEOUT` is also 60 s, and ends first.
  Why the rejection comes 66 s after the purchase is untraced.
- **Tried.** With a temporary `RETURN_TIMEOUT` of 900 s, the stall rejects the purchase as `lapsed`, and no oracle fails.
- **Option not built.** The oracle could wait until the deadline of each pending purchase. That changes how other seeds are judged, and needs a review and a new campaign.
- **Test.** `customer_that_leaves_with_an_unanswered_purchase_regains_its_value_within_the_oracle_timeout` in `tests/seeds.rs` of the device simulation runs the seed, and is expected to fail.

| Time, in s | Event |
| --- | --- |
| 21.7 | The till crashes, and the customer buys for 306. |
| 25.1 | The customer leaves the stall, and the till starts. |
| 27.1 | The oracle wakes the customer, and starts to wait. |
| 87.1 | The oracle reports the violation. |
| 88.1 | With the longer timeout, the purchase is rejected and the value returns. |
