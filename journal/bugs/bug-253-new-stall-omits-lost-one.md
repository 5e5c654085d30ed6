# Bug 253: a new stall did not name the one whose store was lost

- **Found by** the operator tester, a model.
- **Symptom.** After a till's store was damaged, `stall open` founded a stall with no `previous_group`. `settle` then paid nothing of 40.00 with status 0, and
  `reissue` issued the ticket's whole value.
- **Cause.** The node knew its stalls only from the stores that were running. The same held after `delete`, after a restore from before the stall, and for
  `stall reopen` when the replacement's store was lost.
- **Fix.** A staff device records each stall in the state directory when it starts, and both commands follow those records. They refuse while a storage
  fault hides the latest stall. Deleting a dissolved stall with no sale removes its record.
- **Tests.** `huddle-node/tests/node/stalls.rs`.
- **Cost.** One small file per stall. `reissue` refuses until it has a statement or a receipt of the lost stall. A store that was damaged before this release
  first opened it, or together with the loss of the state directory, has no record.
