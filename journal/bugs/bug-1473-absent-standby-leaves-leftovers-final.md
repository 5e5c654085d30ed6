# Bug 1473: a failover stall's sales became final leftovers if its device was switched off

- **Found by** the failover and payout tester, a model, on real processes.
- **Sequence.** The till of two devices is killed, and the standby sells 20.00 at its failover stall. It is switched off before the till returns. The till closes the first stall and signs the challenge.
- **Symptom.** `settle --vendors --challenge` exited with 0, and the final leftovers included those 20.00. A wiped standby had the same effect.
- **Cause.** Only the devices that had opened a known stall had to answer. That is the limit of [bug 803](bug-803-later-stall-was-in-no-file.md), but a failover needs no action by staff, and the till's statement lists the standby.
- **Fix.** Each staff device without a vote must answer too, for `reissue` as well.
- **What remains.** No standby of a stall that is declared lost is asked.
- **Test.** `current_and_former_staff_must_answer_because_they_may_have_another_stall`.
