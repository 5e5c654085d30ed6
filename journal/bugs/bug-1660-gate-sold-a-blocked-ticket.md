# Bug 1660: a gate sold tickets that had been blocked as unsold

- **Found by** reading the code. No release had it.
- **Symptom.** After `issuer block-list --add-unsold`, `gate sell` took cash for tickets that every stall with the list refuses.
- **Cause.** Only the operator's decisions recorded the block, and a gate reads only its batch and journal.
- **Fix.** The command first marks those tickets `blocked` in the batch, under the gate's lock. `gate sell` then fails with `sold_out`, and says why.
- **Limit.** A gate learns nothing of a block that was made from a copy of its batch, or by key with `--add` or `issuer block`: its two files are unchanged, as in [bug 1471](bug-1471-old-journal-blocks-sold-tickets.md).
- **Test.** `gate_sells_no_ticket_that_was_blocked_as_unsold`.

Checked by the referee, a model: the argument holds for a block by key, because nothing reaches an offline gate. A block from a copy of the batch is fixable,
because a closed batch sells nothing more: [bug 1811](bug-1811-open-batch-is-blocked-as-unsold.md).
