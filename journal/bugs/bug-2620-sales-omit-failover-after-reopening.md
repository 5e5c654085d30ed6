# Bug 2620: after a reopening, staff did not see the sales of the printed code

- **Found by** the second tester of the clients, a model.
- **Symptom.** The printed code sold at the earlier failover stall, which `stall sales` and the wallet omitted. A pending refund of the earlier stall vanished too.
- **Cause.** Both listed only the stalls of one origin.
- **Fix.** Both list every running stall of the vendor, and the forms that reopen and close name a pending refund.
- **Test.** `interrupted-orders.test.js`.
