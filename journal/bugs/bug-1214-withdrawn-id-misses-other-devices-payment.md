# Bug 1214: a withdrawn id did not show another device's payment

- **Found by** the author of the customer's device, a model, by argument. No release had it.
- **Symptom.** A customer without a ledger repeated a paid id on another device of its key, which withdrew it unsigned. That device showed "Not sent" for ever.
- **Cause.** A stall could be asked only with a signed request or its id.
- **Fix.** A poll can name a purchase, and a quorum answers with its first result or with none. A device asks before it withdraws at a dissolved stall, and on each `wake`
  for its withdrawn ids. One with an imported key also asks when such an id is repeated, and waits up to 3 s.
- **Limit.** Out of range the id stays withdrawn, which is not terminal.
- **Tests.** `withdrawn_id_reads_applied_once_another_device_has_paid_it` and `lapsed_id_shows_the_payment_of_another_device_once_the_stall_is_in_range`.
