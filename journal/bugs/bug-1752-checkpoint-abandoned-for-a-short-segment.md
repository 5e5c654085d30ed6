# Bug 1752: a server abandoned a checkpoint that had nearly arrived

- **Found by** a trace of `queue` and by reading the code.
- **Symptom.** A member holds 15 of 16 symbols of a state, and the server starts another checkpoint.
- **Cause.** A newer certificate had dropped the events after the first from the store. A pinned segment held them, but short segments were not reused.
- **Fix.** A pinned segment is used whenever it has the only copy of an event.
- **Test.** None is directed.
