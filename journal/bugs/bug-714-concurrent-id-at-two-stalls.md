# Bug 714: one purchase id, sent to two stalls of a vendor at once, was paid at both

- **Found by** the clients tester, a model: 24 and 18 of 30 ids.
- **Cause.** The check of the other stalls and the submission were not atomic, and the check missed a purchase that awaited its sync. `Group::submit` checked no id.
- **Fix.** Every purchase is checked and queued under one lock of the device, which is released before the wait for its sync. The check counts queued purchases,
  and `Group::submit` refuses an id that is pending or applied at another running stall of the vendor.
- **Test.** `purchase_id_sent_concurrently_to_two_stalls_of_a_vendor_is_accepted_by_one`.
- **Limit.** Only `pay_stall` also looks for the ids of lost and deleted stores.
