# Bug 2407: the leave of a fork's only witness hid it

- **Found by** the core tester, a model, on real processes.
- **Cause.** The witness turned its radio off before its first announcement, which was due 4 s after its return.
- **Fix.** A node that has ended announces at once. `left`, a deletion and the quota wait for the answers and for the broadcast of a proof (`evidence/delivery.rs`).
- **Test.** That of bug 2406, which also deletes the group as soon as the leave has ended.
- **Cost.** Up to about 5 s for a node that has just returned by a checkpoint.
- **Limit.** A node that deletes the group out of range loses its side. An expelled node does not wait.
