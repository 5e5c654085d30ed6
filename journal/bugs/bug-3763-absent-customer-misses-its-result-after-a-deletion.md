# Bug 3763 (open): a customer that is out of range during a deletion never gets its result

- **Found as** the limit of the fix of [bug 3762](bug-3762-deletion-cuts-off-a-customers-fetch.md).
- **Symptom.** The only till applies the purchase of a customer with a ledger, whose link fails before the result arrives. The till dissolves the stall, saves its statement and deletes the stall.
  Back in range, the customer still shows the purchase as pending after 600 s.
- **Cause.** `delete` waits for no confirmation from customers, and afterwards no device can serve the log.
- **Tried.** The fix of 3762 waits for running fetches, and an absent customer has none. Waiting for every open customer account would never end, because customers walk away.
  The customer cannot infer the result, because a request that the till never received looks the same to it.
- **Workaround.** Keep a dissolved stall until its customers have gone. The saved statement has the sale.
- **Test.** `customer_that_is_out_of_range_during_the_deletion_gets_its_result` in `scenarios/deletions.rs` of the device simulation is expected to fail.
