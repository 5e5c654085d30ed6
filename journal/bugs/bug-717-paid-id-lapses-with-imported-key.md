# Bug 717: a paid id read "nothing was paid" on a device with only the key and a new ticket

- **Found by** the clients tester, a model. Out of range `buy --id` exited with 3, and in range it read final again.
- **Cause.** The device had no sign of another store, so it assumed a first visit, and the purchase failed locally.
- **First fix, now removed.** A marker file recorded that the key was older than its state directory. It missed a restored ticket file, a key imported by
  an earlier release and a failed first start, and it wrongly marked keys from 0.1.0. Each correction moved the error to another case.
- **Fix.** [No device guesses](../submission-outcomes.md) that a visit is its first. The purchase is withdrawn and stays `pending`. `buy --id` exits with 4, and only a
  command that generated the id says that nothing was paid.
- **Tests.** `paid_id_gets_no_result_out_of_range_on_a_device_with_only_the_key` and `purchase_out_of_range_reads_as_unpaid_only_if_the_command_generated_its_id`.
