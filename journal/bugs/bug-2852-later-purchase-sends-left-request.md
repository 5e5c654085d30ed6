# Bug 2852: any later purchase had the left request sent

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** A purchase of 3.00 made the phone pay the 6.00 that it had left.
- **Cause.** Each second attempt revived it, whatever its amount.
- **Fix.** Only a retry of the same amount awaits and revives a left purchase.
- **Test.** `purchase_of_another_amount_…` in `scenarios/orders.rs` of the device simulation.
