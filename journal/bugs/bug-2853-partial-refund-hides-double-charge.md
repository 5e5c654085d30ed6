# Bug 2853: a partial refund hid a double charge

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** After a refund of 0.50, nobody was told of 11.50 for an order of 6.00.
- **Cause.** Any refund ended the pair.
- **Fix.** An order is listed while its net charges exceed its amount.
- **Test.** `partial_refund_leaves_…` in `scenarios/orders.rs` of the device simulation.
