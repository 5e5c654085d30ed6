# Bug 2850: a retry that followed the first answer by a moment was a second order

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** "It is the same order" charged twice at one till.
- **Cause.** The answer arrived between the wallet's check and its request, so the node saw nothing pending.
- **Fix.** From the leave on, the first purchase of that amount is the retry, also if the first attempt is paid by then. The wallet reads that attempt again after the leave. A request field that names the attempt was rejected, because `leave` and `buy` have the same race.
- **Test.** `retry_is_withdrawn_once_…` in `scenarios/orders.rs` of the device simulation; `interrupted-orders.test.js`.
- **Cost.** A real second order of that amount is refused once as `already_paid`, unless it is marked as a further order.
