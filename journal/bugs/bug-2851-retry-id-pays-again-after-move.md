# Bug 2851: a retry's id paid again on another device

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** At a reopened stall, a second device paid the id of a linked retry again. The fix of bug 2102 caused it, and no release had it.
- **Cause.** The retry is indexed under the first attempt's tag. We assumed that a reopened stall lists the one that it replaces, and so reports an incomplete index. It does not.
- **Fix.** A chosen id is linked only at a failover stall, or with a price code. A generated id starts with `new_`, and a device with an imported key that is given one again only looks for its result. Having a reopened stall report an incomplete index was tried: it refuses every chosen id of a moved device there, which the documented move allows.
- **Test.** `id_of_a_retry_at_the_reopened_stall_…` and `generated_id_of_a_linked_retry_…` in `scenarios/orders.rs` of the device simulation.
- **Cost.** A retry under a chosen id at a reopened stall is not linked. A repeated generated id without a result is `ambiguous_id` on such a device. An app that sets `is_new_id` without the prefix keeps the bug; not linking its retries would leave a likelier double charge unreported.
