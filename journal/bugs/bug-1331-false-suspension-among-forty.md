# Bug 1331: a present voter of forty was sometimes suspended at 250 kbit/s

- **Found by** `no_present_voter_of_forty_is_suspended_at_250_kbit_per_s`. It is the remainder of [bug 478](bug-478-flooders-stall-a-roster-after-a-suspension.md).
- **Symptom.** One present voter loses its vote, and resumes by itself. No promise is violated.
- **Rate.** Of seeds 1 to 100, `b916d4b0` has one on 2 (43, 70), and `37559b2d` on 3 (3, 43, 78). The test had passed because its 20 seeds included none of them.
- **Trace of seed 3.** While the formation fills the channel, the founder serves syncs and falls behind. It finishes no block from 13.8 s to 25.1 s, takes no turn after 18 s,
  and returns with a checkpoint. Why its pulls do not close the gap is unknown.
- **No longer reproduced.** After the [changes to catch-up](../arrivals.md#the-tail), none of 187 seeds has a suspension. At the earlier rate that has a probability of about 1%.
  Which change removed it was not traced, so it may only have become rarer. The test allows none in its 20 runs.
