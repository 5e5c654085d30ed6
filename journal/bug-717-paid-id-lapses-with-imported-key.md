# Bug 717: a paid id read "nothing was paid" on a device with only the key and a new ticket

- **Found by** the clients tester, a model. Out of range `buy --id` exited with 3, and in range it read final again.
- **Cause.** The device had no sign of another store, so it assumed a first visit, and the purchase lapsed locally.
- **Fix.** A key that exists before its state directory is such a sign. The node records it in `KEY/imported-key`, and the purchase stays pending until the stall answers.
- **Test.** `first_purchase_out_of_range_lapses_only_on_a_device_that_generated_its_key`.
- **Cost.** On such a device no first purchase at a stall lapses out of range, as after a move of the whole data directory. It is still never signed after its timeout.
  An app that generates the key itself must call `register_new_key` to avoid that, as the benchmark does.
- **Limit.** A key that was imported under 0.4.0 or earlier left no record. Nor does a key that returns to a device which still has its state directory.
