# Bug 2103: the wallet sent every retry as a further order

- **Found by** the wallet tester, a model.
- **Symptom.** A customer paid a dead till's price code and then the printed code. Both were paid.
- **Cause.** The form offered only "I want a second one".
- **Fix.** It also offers "It is the same order", and sets `is_further_order` only for the other answer.
- **Test.** `interrupted-orders.test.js`.
