# Bug 932: a dissolution dropped the announced refund of a late sale

- **Found by** the tester of kitties and late sales, a model. It was in no release.
- **Symptom.** `stall late` still named a time for the refund, which never came.
- **Fix.** A current seller refunds its displayed sales before its `Dissolve` or `Leave`. Afterwards it announces no refund. While one is not displayed, both fail with `late_sale_undisplayed`.
- **Limit.** A dissolution by another device leaves the sale paid.
- **Test.** `displayed_sale_is_refunded_before_its_seller_dissolves_or_leaves_the_stall`.
