# Bugs 3180 and 3181: a renewal takes a minute on a shared unicast channel

- **Found by** `a_renewal_of_many_voters_ends_within_its_stated_time` (12 members, 4 wiped, seed 2), after an unrelated change had redrawn its runs.
- **Symptom.** The stall lasted up to 68 s, and the group had not converged at the end of the drain. No run had a violation.
- **Cause of 3180.** The link took every node with up to 12 neighbors for a part of a mesh. It therefore flooded a message to a neighbor that had been silent for 30 s, and one in ten
  while some neighbor did not say that it votes. Both are normal in a renewal. A flood is about 60 copies. A wiped node still assumes a quarter of the bitrate, so each flood that it
  sent or relayed took 2 to 5 s of its airtime, and its own announcements expired in the queue. In the trace, one sent nothing but floods from 52 s to 71 s.
- **Fix.** The rule for meshes applies to `unicast` only. An announcement's copies for voters without a known address are one message to all.
- **Cause of 3181.** One voter held an event that the others needed for the cut. They learned that from its announcements, but pulled from the oldest voters for 15 s.
- **Fix.** While a renewal blocks ordering, three of four pulls after such an announcement go to its sender.
- **Tests.** The one above, and `message_to_a_silent_neighbor_on_a_shared_unicast_channel_is_one_frame`. Bug 3181 has no test of its own.
- **Cost.** On `shared_unicast`, a group of up to 13 now treats a lost link as a larger one does: messages to that member take a relay only after one of its own has come through a relay.
- **Wrong guesses.** The restore query of bug 2890 costs a wiped node three broadcasts, and is unchanged. Bug 1176 has another cause: its runs send few messages.
  With the first fix 17 of its seeds 1 to 40 do not converge, and 12 without it.

| Build | Seeds | Median stall | Longest stall | Not converged | Not formed |
| --- | --- | --- | --- | --- | --- |
| Before | 0 to 31 | 27 s | 68 s | 4 | 1 |
| Rejected: the message to all, relays that send one copy, and duplicates that mark no link as lost | 0 to 31 | 22 s | 41 s | 1 | 1 |
| No rule for meshes | 0 to 47 | 19 s | 34 s | 1 | 0 |
| Also the message to all | 0 to 47 | 18 s | 36 s | 0 | 0 |
| Rejected: also duplicates that mark no link as lost | 0 to 47 | 18 s | 39 s | 0 | 0 |
| Both fixes, on a later base | 0 to 95 | 19 s | 31 s | 0 | 1 |
