# Bug 478: flooders stall a roster after an honest voter's suspension

**Found by** `a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_messages`, on seed 3. The suspension is fixed. **The stall is still open.**

**How it showed.** A present, honest voter was suspended just before the flood began, and also without any flooder. That left 13 flooders among 39 voters,
which exceeds the fault bound. The quorum is 27, the 26 honest voters do not cite flooders, and so the suspended voter's `Resume` is never ordered.

**Cause of the suspension.** On a slow channel, a probe train becomes due at all voters at once. Five started one within 85 ms, before they had heard each other.
Their turns queued behind their probes, which shared the airtime that the other voters left. The largest train took over 720 ms. The others received
its probes, but only gossip frames and messages counted as hearing a voter, so they reported its sender as silent.

**Fix.** A probe counts as hearing its sender. No timeout or message changed. A voter that sends only probes is still suspended once none of its events is ordered.
The simulated run of seed 3 now suspends nobody, and under the flood it converges with a p99 of 23 s. The case was not repeated on real processes.

**Test.** `voters_whose_turns_queue_behind_probe_trains_are_not_suspended`. Commit `c6aae15` had given seed 3 of the flood test `min_voters = 40`. That is undone,
and the test keeps its added check of the fault bound.

**What remains.** Before the fix, 40 honest members had a false suspension on 1 of 28 seeds at 500 kbit/s, and on 8 of 28 at 250 kbit/s. Six of those eight were run
again, and still have one. In the one that was traced, seed 19, no majority reported anyone: the founder lost its vote just after a formation that filled the channel.
At 250 kbit/s, release 0.5.0 has a false suspension on 7 of seeds 1 to 20. `5d40f260` has none on those, and one on seeds 21 to 48 (seed 43).
Which change lowered the rate was not isolated. The rest is [bug 1331](bug-1331-false-suspension-among-forty.md).

**Failed attempt.** One voter appeared to cite a long uncited chain of a flooder, which all others then pulled from it. A limit on such citations left
seed 3 stalled, and five other seeds unchanged.

**Expected to fail:** `a_suspended_voter_returns_while_a_third_of_the_roster_floods`, in which a voter sleeps.

**Failed attempts to use the flooders' valid events.** Each acts only while the unmarked voters are no quorum. On seeds 1 to 4 of that test, none converged within 60 s of the load, and the p99 stayed at 68 to 70 s.

| Prototype | Applied transfers | Pending at the end |
| --- | --- | --- |
| None | 362 to 441 | 655 to 735 |
| Voters cite flooders at once, and not after 60 s | 417 to 496 | 613 to 682 |
| Gossip also ignores all marks | 420 to 494 | 604 to 682 |
| Gossip gets only as many marks as the quorum can spare | 390 to 478 | 614 to 698 |

**No flood defense can fix it.** With `silent` in place of `valid_flood` that scenario does not converge either, because 13 of 39 exceeds the fault bound. Only a rule that
keeps a third of the roster from reaching that ratio through a suspension can. None was built.
