# Bug 2633: a visit's export did not fetch refunds

- **Found by** the second tester of the clients, a model.
- **Symptom.** It omitted a refund, or refused to update its file.
- **Cause.** Only `history` and `balance` asked the stall.
- **Fix.** `export` does too.
- **Test.** `interrupted-orders.test.js`.
