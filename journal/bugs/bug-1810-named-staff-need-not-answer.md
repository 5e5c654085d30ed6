# Bug 1810: staff that a statement names need not answer the challenge

- **Found by** the referee, a model, and reproduced on real processes at 0f882d9f.
- **Sequence.** A till with one standby sells 10.00, saves a statement and is lost. The standby sells 70.00 at its failover stall, and is not collected. The operator passes `--lost-stall` for the first stall, which it must, and `--challenge`.
- **Symptom.** `settle --vendors` exits with 0, and the final leftovers include the 70.00. `payout --final` pays the vendor 10.00. Both print that the stall is lost and that sales in no file are not deducted, but name no standby.
- **Cause.** `find_unanswered_stalls` skipped the standbys of a lost stall, because `--lost-stall` was also the only override for a lost standby. It also never asked voting or former staff, who hold the vendor's secret too. `reissue` used the same function.
- **Fix.** Each staff key in any statement of version 5 must answer, for `settle`, `payout` and `reissue`. The message names the device, and `--lost-device KEY` exempts it. `--lost-stall` exempts only the founder.
- **Cost.** Former staff that kept no statement need `--lost-device`. So do the site benchmark's staff other than the founder, which hold no vendor's key.
- **Limit.** Staff that joined after the last collected statement are in no file, as in [bug 803](bug-803-later-stall-was-in-no-file.md).
- **Tests.** `standby_of_a_lost_stall_must_answer`, `current_and_former_staff_must_answer_because_they_may_have_another_stall`, `each_staff_device_answers_or_is_declared_lost_and_no_customer_does` and `standby_of_a_lost_stall_stops_the_settlement_until_it_is_declared_lost`.
