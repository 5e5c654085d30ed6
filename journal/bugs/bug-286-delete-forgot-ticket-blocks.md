# Bug 286: `delete` forgot a stall's ticket blocks

- **Found by** the operator tester, a model.
- **Symptom.** After `ticket block`, `dissolve`, `delete` and `stall open`, the lost device spent all 50.00 that had been reissued, at the same till.
- **Cause.** Blocks and double-draw proofs were only in the groups' stores, which a device with one group did not scan. Damage and restores lost them too.
- **Fix.** Staff scan their stalls each second and before a deletion, and keep what they find in `ticket-blocks`, in both directories. A new stall gets them
  as it opens.
- **Test.** The seeded sequences of `huddle-node/tests/node/stall_chain.rs` require every earlier block in each new stall.
- **Cost.** About 130 bytes per block and copy, outside the quota and never removed. A second in which a block arrives rewrites and syncs both copies.
- **Limit.** A new stall orders its inherited blocks one at a time, and sells meanwhile.
