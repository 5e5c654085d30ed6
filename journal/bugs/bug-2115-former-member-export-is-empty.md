# Bug 2115: a former member's export was empty

- **Found by** the tester of the interfaces, a model.
- **Symptom.** After a scan of the printed code, history and export lacked the account's entries.
- **Cause.** The visit replaced the store.
- **Fix.** `group/history.rs` merges both, and the balance sums them.
- **Test.** `customer_that_joins_the_stall_keeps_its_earlier_purchases_and_their_refunds` in `scenarios/purchases.rs` of the device simulation.
