# Bug 3302: `retire-device` during a change of the roster stopped the group for good

- **Found by** the tester of client records, a model, on real processes.
- **Symptom.** Two of five voters retire within a second of a third one's sleep, or one of two just after the other's leave. Each command succeeds, and after the move all show `too_few_intact_voters`.
- **Cause.** The check of bug 2409 allowed as many lost stores as a renewal of the present roster tolerates. That number is not monotonic in the roster's size: it is 2 of 3, 1 of 4 and 2 of 5. A renewal must also hold for the next roster.
- **Fix.** The check no longer counts on a renewal of several stores. The present and the pending roster must each keep a quorum, or all other voters and at least one. A voter that has left does not count.
- **Tests.** Both in `tests/engine/retirement.rs`, which failed before the fix.
- **Cost.** Of two simultaneous retirements among 3, 5 or 6 voters, the later one waits for the other's suspension or is refused.
