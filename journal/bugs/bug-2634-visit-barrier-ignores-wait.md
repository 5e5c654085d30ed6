# Bug 2634: a barrier at a visit ignored `wait_ms`

- **Found by** the second tester of the clients, a model.
- **Symptom.** It failed after 3 s.
- **Cause.** It made one refresh.
- **Fix.** It repeats that until the deadline.
- **Test.** `interrupted-orders.test.js`.
