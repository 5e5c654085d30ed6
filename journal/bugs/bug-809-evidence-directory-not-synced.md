# Bug 809: the evidence directory was created without a sync of its parent

- **Found by** reading the code, a model.
- **Symptom.** None was observed. A power loss could have removed `ticket-evidence/` with a statement that the device had relied on.
- **Cause.** `save_evidence` relied on the next write of the ticket file to sync the data directory. `delete` made no such write.
- **Fix.** Evidence is a row of the [device store](../device-store.md), and no directory is created.
- **Test.** `power_loss_at_each_operation_keeps_a_prefix_with_every_commit` covers the commit. No test showed the bug itself, because the simulated disk has no
  directories.
