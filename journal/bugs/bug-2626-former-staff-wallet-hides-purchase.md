# Bug 2626: the wallet of former staff or members hid a paid purchase

- **Found by** the second tester of the clients, a model.
- **Symptom.** It showed no card, or kept the pending one after a failover (bug 2625).
- **Cause.** The wallet read purchases only for a stall without a store.
- **Fix.** It reads them once the account has ended too.
- **Test.** `interrupted-orders.test.js`.
