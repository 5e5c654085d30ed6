# Bug 2102: an order that two tills had charged was reported to nobody

- **Found by** the tester of suspected causes, a model, and the wallet tester.
- **Symptom.** The till stored a sale and died. After the retry at the failover stall, both were ordinary sales.
- **Cause.** Nothing related the two requests.
- **Fix.** The retry names the first attempt's tag. Staff devices, the customer and `settle` list the pair. The same finds an id that a returned till pays again (bug 271). See [interrupted orders](../interrupted-orders.md).
- **Test.** `order_whose_till_crashes_at_any_sync_is_charged_once_or_reported` and the tests after it in `scenarios/orders.rs` of the device simulation; `interrupted-orders.test.js`.
- **Cost.** A staff device with two stalls of one vendor reads their logs once per start, and keeps an entry per sale in memory.
