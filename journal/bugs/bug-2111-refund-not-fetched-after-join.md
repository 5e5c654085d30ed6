# Bug 2111: refunds stopped reaching a customer that had joined the stall

- **Found by** the stall tester, a model.
- **Symptom.** No command fetched the refund of an earlier purchase without an account.
- **Cause.** A call reached either the store or the visit.
- **Fix.** `wake`, a barrier, `balance`, `history`, `export` and a purchase refresh the visit whenever there is one. The first fix covered only `wake` and purchases (bug 2859).
- **Test.** `customer_that_joins_the_stall_keeps_its_earlier_purchases_and_their_refunds` in `scenarios/purchases.rs` of the device simulation.
