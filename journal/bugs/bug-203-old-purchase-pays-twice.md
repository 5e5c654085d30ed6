# Bug 203: a purchase of release 0.1 paid twice when it was repeated

- **Found by** the storage and leads testers, both models.
- **Symptom.** After an upgrade and a restore, `buy --id lunch` made the takings 40.00 instead of 20.00.
- **Cause.** The tag hashes the request, which was a transfer in release 0.1 and a purchase since.
- **Fix.** A purchase has the tag of its transfer, and the lookup also tries the tag of release 0.2. A repetition with another timeout
  or ticket had paid twice for the same reason.
- **Test.** `purchase_that_was_submitted_as_a_transfer_or_with_other_terms_is_recognized_after_a_wipe` in
  `huddle-engine/tests/engine/purchases/faults.rs`.
