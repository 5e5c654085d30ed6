# Bug 479: a returning voter that hears only a customer cannot pay for 100 s

**Found by** a tester of the fix, a model. It is a regression of `7889dec`, the fix of [bug 427](bug-427-groups-do-not-form.md), and was in no release. **Still open.**

**How it showed.** On real processes at 20 transfers/s, one of five voters was down for 8 s, was suspended, and restarted with only a customer in range.
It paid after 107 to 108 s in 3 of 3 runs, against 18 s before that commit. Joiners in that position took 15 to 135 s, against 14 to 86 s.

**Cause.** A member that hears no voter of a busy group withholds its `Resume` for up to 100 s, so that a neighbor becomes a voter first. A customer never does.
Without the `Resume`, the member does not become current.

**Attempt.** Skipping that wait in groups with customers cut the time to 20 to 23 s in 3 of 3 runs. That change is not included.

**Test.** `suspended_voter_pays_through_a_customer_after_a_restart` is expected to fail. It submits 100 transfers/s. At 20, the engine's harness showed
waits of only 12 to 42 s, probably because a ledger that looks idle ends the wait.
