# Bug 242: a waiting split charged a later joiner

- **Found by** a reviewing tester, a model. 120.00, split among five out of range, became six shares.
- **Cause.** The fix of bug 225 listed the open accounts at signing time.
- **Fix.** The node stores the split's time and log length, and undoes later joins from the log. If a participant has left, the split
  fails as `recipient_closed`. The log length alone would omit joins that the node had missed.
- **Cost.** The split waits for the log since its submission. Joins that the node has not seen are dated by wall clocks, to a second.
- **Later.** The fix of [bug 263](bug-263-split-omits-earlier-joiner.md) replaced the clocks: such a split fails as `ambiguous_participants`.
- **Test.** `split_among_all_does_not_charge_a_later_joiner`, `split_among_all_fails_if_a_participant_leaves_while_it_waits`.
