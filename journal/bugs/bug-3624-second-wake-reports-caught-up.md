# Bug 3624: a leaver's second wake reported "Caught up" out of range

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A former staff device wakes, and goes out of range during the fetch. The stall refunds it. A second `wake` exits with 0, and lacks the refund.
- **Cause.** A wake during a running fetch only extended its timeout, so the attestation for the first wake counted.
- **Fix.** Each wake by a client starts a new attestation, and the fetch continues. A submission that the node answers with `not_caught_up` does not, since its retries could keep one from ending.
- **Test.** `leaver_that_wakes_out_of_range_during_an_earlier_fetch_is_not_current`.
