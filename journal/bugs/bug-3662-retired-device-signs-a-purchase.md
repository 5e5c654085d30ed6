# Bug 3662: a retired device signed a purchase that had moved

- **Found by** the device simulation, in seed 510012916. The `receipts` oracle was first given an exemption for it.
- **Symptom.** A customer retires its device while a purchase waits for the stall, and moves the data. The old device runs again within the timeout and pays. The new one shows the purchase as paid,
  and has no receipt.
- **Cause.** The retirement concerned only the groups with a store.
- **Fix.** It first withdraws the unsigned purchases as `lapsed`, as a leave does. Both devices then know that nothing was paid. The exemption is removed.
- **Test.** `retired_device_that_runs_again_signs_no_earlier_purchase`.
