# Bug 2854: both sales of one order were refunded

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** The till refunded its late sale, while the standby had staff refund the retry.
- **Cause.** Which sale was listed depended on the device's own late mark.
- **Fix.** Only the logs decide that, and a sale with another attempt has no automatic refund.
- **Test.** `late_sale_has_no_automatic_refund_…` in `scenarios/orders.rs` of the device simulation.
