# Bug 717: a paid id read "nothing was paid" on a device with only the key and a new ticket

- **Found by** the clients tester, a model. Out of range `buy --id` exited with 3, and in range it read final again.
- **Cause.** The device had no sign of another store, so it assumed a first visit, and the purchase lapsed locally.
- **Fix.** A key that exists before its state directory is such a sign. The node records it in `KEY/imported-key`, and the purchase stays pending until the stall answers.
- **Test.** `first_purchase_out_of_range_lapses_only_on_a_device_that_generated_its_key`.
- **Cost.** On such a device no first purchase at a stall lapses out of range, as after a move of the whole data directory. It is still never signed after its timeout.
  An app that generates the key itself must call `register_new_key` to avoid that, as the benchmark does.
- **Limit.** A key that was imported under 0.4.0 or earlier left no record. Nor does a key that returns to a device which still has its state directory.

## Follow-up

Found by the tester of the client fixes, a model, before the release.

- **Gap.** A restored backup whose only ticket was another issuer's got no marker, so a paid id lapsed. The exception for a ticket file is deleted.
  Test: `key_that_moves_with_a_ticket_file_is_marked_as_imported`.
- **Regression.** After a first start that failed on its state directory, the device's own key looked imported. The node now stores a new key after it has created
  that directory. Test: `failed_first_start_does_not_mark_the_key_as_imported`.
- **Regression.** So did a key from 0.1.0, which had no state directory. The node cannot tell that from a move, so `confirm-upgrade` now removes the marker.
  Test: `confirm_upgrade_removes_the_import_marker`.
- **Cost.** A device from 0.1.0 needs that command even if it has no ticket yet. With the marker, a first purchase at a stall that never answers stays pending and unsigned.
  The vendor's other stalls are refused until the customer leaves that stall.
- **Measured.** On real processes with a provisioned key, such a purchase took nothing from the ticket, and was rejected when the stall returned after its deadline.
  After `leave`, the vendor's other stall was paid.

## Open after the second fix

Found by the tester of the second fixes, a model. No further fix was tried.

`confirm-upgrade` removes the marker even if no data is from 0.1.0. A first start that creates `KEY/` and cannot write the marker loses it too. The device then behaves as in 0.4.0.
`key_is_marked_as_imported_after_a_start_that_created_only_its_state_directory` is expected to fail.
