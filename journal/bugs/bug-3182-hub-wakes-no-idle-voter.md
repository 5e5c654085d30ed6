# Bug 3182: a hub did not tell idle voters that the group was busy again

- **Found by** a model, in traces of the slow runs that remained after [bugs 3180 and 3181](bug-3180-renewal-floods-a-shared-channel.md).
- **Symptom.** Among 10 or more voters on `shared_unicast`, a payment after a pause took up to 16 s, and present voters were suspended. About one group of 12 in a hundred had not formed after 180 s.
- **Cause.** Turns go only to the hub, the hub's went to nobody, and an idle voter stops pulling. It learned of new events only from a periodic summary.
- **Fix.** The hub copies its turns to the voters that have sent it nothing for two periods.
- **Test.** `hub_notifies_idle_voters_of_a_payment`.
- **Cost.** One copy of each of the hub's turns for an absent voter, until that is suspended.
- **Open.** A voter that is slow to wake, or loses several frames to the hub in a row, can still be suspended. In the one renewal that did not converge, five requests of a wiped
  member's backfill in a row brought nothing, and their interval had grown to 16 s.

| 12 members | Before | After |
| --- | --- | --- |
| 0.1 transfers/s, seeds 1 to 6: slowest payment of a run | 12.3 to 16.4 s | 4.0 to 5.3 s |
| The same runs: suspensions of present voters | 23 | 6 |
| 4 wiped, seeds 0 to 95: median and longest stall | 19 s, 31 s | 15 s, 28 s |
| The same runs: not formed, not converged | 1, 0 | 0, 1 |
