# Bug 2134: a failed write to the device store was only logged

- **Found by** the tester of suspected losses, a model.
- **Symptom.** A stall that opened on a full disk was missing from the attestation after a restore, and its 30.00 became a leftover. An unrecorded id paid twice, and so did one of a moved archive.
- **Cause.** The three callers logged the error and went on.
- **Fix.** Opening or joining a stall, queuing a submission and opening a moved archive fail unless their row is written. `retire-device` first syncs the export.
- **Cost.** A device whose state directory is full cannot submit, even if its data directory has space.
- **Test.** `stall_does_not_open_before_the_device_store_has_recorded_it`, `staff_do_not_join_before_the_device_store_has_recorded_the_stall`, `payment_is_not_sent_before_the_device_store_has_recorded_its_id` and `moved_archive_is_recorded_although_its_first_start_cannot_write`.
