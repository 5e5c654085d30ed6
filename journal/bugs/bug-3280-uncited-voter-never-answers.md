# Bug 3280: a voter whose chain does not verify never answers the pulls for it

**Found by** CI: `hidden_forks::a_forker_whose_chain_has_a_long_gap_is_exposed_once_it_is_heard_again` failed on seed 1, with a gap of 6 s.

**Symptom.** Beside two flooders, no member got a proof against a forker that had been inaudible for 6 s. Both sides of its forks arrived, and the members pulled their
self-parents with whole hashes. In a trace the forker handled 1,305 pulls and sent no answer in the whole run.

**Cause.** The [estimate of the transport's queue](../transport-queue.md) takes an own event that nobody has cited or covered for a queued one, and then assumes half of an
equal share. Nobody acknowledged the chain with the gap, so the estimate never drained, and the next grant of the repair class stayed about 1 s ahead. Only an answer
could have made the chain verifiable, and only an acknowledgement could have granted an answer.

**Fix.** A pull that names this voter, lists only its events and asks for a recent one with whole hashes shows that the turns arrive. If that event is over 3 s newer than
the last cited one, no acknowledgement is due until it is cited or 3 s old (`own_events.rs`). The pull is unsigned, so like coverage it only ends the reduced share, and
does not empty the estimate.

**Test.** The test above, unchanged, and a unit test in `own_events.rs`. On seed 1 the first answer now leaves 1.5 s after the gap, and the first proofs follow within 0.1 s.

**Cost.** Not scored. Nothing changes for a voter that is cited at least every 3 s, or whose events nobody pulls with whole hashes.

**Not covered.** Pulls for compact events do not count. Whether an honest voter with such a gap starves in the same way on a busy channel was not tested.
