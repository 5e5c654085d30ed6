# Bug 1472: a gate's unsold tickets were paid as leftovers

- **Found by** the failover and payout tester, a model, on real processes.
- **Sequence.** The operator passes a gate's batch as a `--tickets` file, instead of or beside its journal.
- **Symptom.** `payout --final` exited with 0 and paid 2,291.00 instead of 291.00, because 100 unsold tickets counted as sold.
- **Fix.** A batch is refused as a `--tickets` file.
- **Test.** `batch_is_refused_as_a_file_of_sold_tickets`.
