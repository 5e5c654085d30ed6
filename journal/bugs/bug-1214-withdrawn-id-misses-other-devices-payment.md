# Bug 1214: a withdrawn id does not show another device's payment (open)

- **Found by** the author of the customer's device, a model, by argument.
- **Symptom.** A customer without a ledger repeats a paid id on another device of its key, which withdraws it unsigned: it lapses, or the stall is dissolved. That device
  shows `pending` with `is_withdrawn` for ever, and the wallet shows "Not sent". The answer is not terminal and is true of that device, but its user may pay again.
- **Why it is open.** A stall is asked only with a signed request or its id. A poll by purchase needs a new `Subject`, and an answer for an unknown purchase so that the
  retries end. `PurchaseId` is already a `ResultSubject`.
- **Test.** `withdrawn_id_reads_applied_once_another_device_has_paid_it`, which is expected to fail.
