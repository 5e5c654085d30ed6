# Bug 304: a forker stayed unexposed after a partition

- **Found by** the proofs tester, a model.
- **Symptom.** Honest voters held both sides after a partition of 7 s, and none of six had a proof 40 s after it healed.
- **Cause.** The minority returned by a checkpoint, which drops its unordered events, so nobody cited or compared them.
- **Fix.** After a checkpoint, a member announces a salted hash of each voter's last dropped event. A member with another event
  of that id sends its signed header. One whose chain is shorter sends the hash of its own last event.
- **Tests.** `crates/huddle-engine/tests/engine/conflicts/forks.rs`.
- **Rejected.** Announcing the signed headers takes 8 kB per return at 80 voters. Announcing only on suspicion cannot work,
  because a forker's side looks like an honest chain.
- **Cost.** Four messages of about 8 bytes per voter after such a return, and a few answers to each.
