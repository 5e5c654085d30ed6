# Bug 2133: a restart paid a purchase whose sync had failed, beside its second attempt

- **Found by** the storage tester, a model.
- **Symptom.** Two sales of 12.00 for one order.
- **Cause.** The failed commit stayed in the file and not in memory, and only rows that replaced another were taken back.
- **Fix.** A replica reads what each row replaces, and after a failure adds that, or the row's removal, to its next write.
- **Test.** `purchase_whose_sync_failed_is_not_paid_beside_its_second_attempt`.
