# Bug 1810: staff that a statement names need not answer the challenge

- **Found by** the referee, a model, and reproduced on real processes at 0f882d9f. It is open.
- **Sequence.** A till with one standby sells 10.00, saves a statement and is lost. The standby sells 70.00 at its failover stall, and is not collected. The operator passes `--lost-stall` for the first stall, which it must, and `--challenge`.
- **Symptom.** `settle --vendors` exits with 0, and the final leftovers include the 70.00. `payout --final` pays the vendor 10.00. Both print that the stall is lost and that sales in no file are not deducted, but name no standby.
- **Cause.** `find_unanswered_stalls` skips the standbys of a lost stall, because `--lost-stall` is also the only override for a lost standby. By reading, it also never asks voting or former staff, who hold the vendor's secret too. `reissue` uses the same function.
- **Proposed fix.** Require an answer from each staff key in any statement, and add an override that names one device.
- **Test.** `standby_of_a_lost_stall_must_answer` is expected to fail.
