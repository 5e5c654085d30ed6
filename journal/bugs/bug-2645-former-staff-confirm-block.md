# Bug 2645: former staff confirmed a block that their stall lacked

- **Found by** the operator's tester, a model.
- **Symptom.** `ticket block` and `collect --blocks` exited with 0 on a former till, and the ticket then paid.
- **Cause.** "This device cannot submit" was taken for "the stall is closed".
- **Fix.** Only a dissolved or archived stall needs no block. `collect` takes a stall's missing blocks from the devices with its longest log, so a former till beside the present one is no problem.
- **Test.** `former_till_does_not_confirm_a_block_that_its_successor_lacks`.
