# Bug 930: an old device refunded a late sale that its replacement had accepted

- **Found by** the tester of kitties and late sales, a model. It was in no release.
- **Cause.** Only a restored store cancelled its refunds, and the old device's store was intact.
- **Fix.** An entry of the own key that this store did not sign cancels them too. A restored store accepts a sale only once it is current, so that such an entry exists.
- **Test.** `sale_that_a_moved_store_has_accepted_is_not_refunded_by_the_old_device`.
