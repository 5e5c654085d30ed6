# Bug 2110: a refund at a failover stall was not fetched

- **Found by** the stall tester, a model, and the wallet tester.
- **Symptom.** The printed code failed with `ticket_exhausted` after a refund, and the wallet showed two stalls with half of the history each.
- **Cause.** A refresh asked only the scanned stall.
- **Fix.** `wake` and a purchase that lacks funds ask the vendor's other stalls too. The wallet shows them in one screen.
- **Test.** `refund_of_the_failover_stall_…` in `scenarios/purchases.rs` of the device simulation; `interrupted-orders.test.js`.
- **Cost.** A purchase without funds waits up to 3 s if an earlier stall of the vendor is silent.
