# Bug 2112: a failover stall's top-up could not be spent once the till was back

- **Found by** the tester of suspected causes, a model, and the wallet tester.
- **Symptom.** 17.00 of a top-up paid with none of the displayed codes.
- **Cause.** A purchase moved only if the till was silent.
- **Fix.** A purchase with a new id also moves if only such a top-up covers it. The preview, the summary and the wallet count that value.
- **Test.** `top_up_of_the_failover_stall_…` in `scenarios/purchases.rs` of the device simulation; `interrupted-orders.test.js`.
- **Cost.** Tickets that cover a purchase are still used first. A price code cannot move.
