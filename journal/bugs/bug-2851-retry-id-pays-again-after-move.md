# Bug 2851: a retry's id paid again on another device

- **Found by** the tester of the purchase fixes, a model.
- **Symptom.** At a reopened stall, a second device paid the id of a linked retry again. The fix of bug 2102 caused it, and no release had it.
- **Cause.** The retry is indexed under the first attempt's tag. We assumed that a reopened stall lists the one that it replaces, and so reports an incomplete index. It does not.
- **First fix.** A chosen id was not linked there, and a generated id had to start with `new_`. An app that omitted the prefix kept the bug.
- **Fix.** A retry keeps the tag of its own id, and [names the first attempt in its name](../interrupted-orders.md#linking-b-to-a). The prefix, its refusals and a round trip are gone, and chosen ids are linked at every stall.
- **Test.** `id_of_a_retry_at_the_reopened_stall_…` in `scenarios/orders.rs` of the device simulation.
- **Cost.** A retry is 23 bytes longer, its name is cut to 41 bytes, and staff on release 0.5.0 see the suffix.
