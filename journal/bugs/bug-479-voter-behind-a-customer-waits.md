# Bug 479: a returning voter that hears only a customer cannot pay for 100 s

**Found by** a tester of the fix, a model. It is a regression of `7889dec`, the fix of [bug 427](bug-427-groups-do-not-form.md), and was in no release.

**How it showed.** On real processes at 20 transfers/s, one of five voters was down for 8 s, was suspended, and restarted with only a customer in range.
It paid after 107 to 108 s in 3 of 3 runs, against 18 s before that commit. Joiners in that position took 15 to 135 s, against 14 to 86 s.

**Cause.** A member that hears no voter of a busy group withholds its `Resume` for up to 100 s, so that a neighbor becomes a voter first. A customer never does.
Without the `Resume`, the member does not become current.

**Fix.** A member whose ledger holds an active customer account skips that wait. On real processes the voter then paid after 20 to 23 s, against
110 to 112 s without the fix, in three runs each. One joiner paid after 13 s. Simulations of 40 members over three hops, `walk_up` and `busy_stall` gave
identical histories and reports before and after, on three seeds each.

**Cost.** A group with customers over several hops loses this part of the fix of bug 427, so a distant member may get a vote while it lags. That was not measured.

**What remains,** from reading. The wait still applies if the member's ledger holds no active customer account, even if its neighbors never vote either, such as a vendor's staff devices without a vote.

**Test.** `suspended_voter_pays_through_a_customer_after_a_restart` fails without the fix. It submits 100 transfers/s. At 20, the engine's harness showed
waits of only 12 to 42 s, probably because a ledger that looks idle ends the wait.
