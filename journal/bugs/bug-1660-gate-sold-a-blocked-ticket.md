# Bug 1660: a gate sold tickets that had been blocked as unsold

- **Found by** reading the code. No release had it.
- **Symptom.** After `issuer block-list --add-unsold`, `gate sell` took cash for tickets that every stall with the list refuses.
- **Cause.** Only the operator's decisions recorded the block, and a gate reads only its batch and journal.
- **Fix.** The command requires that `gate close` has marked those tickets `closed` in the batch. `gate sell` then fails with `sold_out`, and says why.
- **Failed attempt.** The command first made the mark itself, which missed the gate if it was given a copy of the batch ([bug 1811](bug-1811-open-batch-is-blocked-as-unsold.md)).
- **Limit.** A gate learns nothing of a block by key, with `--add` or `issuer block`. `gate_sells_no_ticket_that_was_blocked_by_its_key` is expected to fail.
- **Test.** `gate_sells_no_ticket_that_was_blocked_as_unsold`.

Checked by the referee, a model: the limit holds, because nothing reaches an offline gate.
