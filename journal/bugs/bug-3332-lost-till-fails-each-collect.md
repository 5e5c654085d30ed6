# Bug 3332: a lost till failed each later `collect --blocks`

- **Found by** the operator's tools tester, a model, on real processes. No release had it.
- **Symptom.** The standby of a stall whose till was lost made every run exit with 3, also with `--lost-device`.
- **Cause.** That option excused only a bulk list. A single block must be ordered, which that stall never can.
- **Fix.** A stall that the declared devices leave without a quorum need not order a block, and the message names the option.
- **Test.** `stall_whose_till_is_declared_lost_need_not_order_a_block`.
- **Cost.** If a till that was declared lost returns, it lacks the block until it meets its staff or a collector.
