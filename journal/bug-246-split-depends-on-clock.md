# Bug 246: a waiting split charged a later joiner if its node's clock was ahead

- **Found by** the clients tester, a model. With the clock 60 s ahead, a split among five became six shares.
- **Cause.** The fix of bug 242 corrected only a clock that was behind, by the time of the last record.
- **Fix.** The node compares its clock with the median of the other voters' newest events, which the split's barrier has made recent,
  and shifts the split's time in either direction. A difference within four gossip periods may be the events' age, and is ignored.
- **Failed attempt.** Taking the events' time as exact omitted a member that joined just before the split, so the shift is rounded up.
- **Limit.** A join that the node has not seen is dated to a second and those four periods, by the clock of the voter that carried it.
- **Test.** `split_among_all_includes_exactly_the_earlier_unseen_join_whatever_its_clock_reads`: 7 clock errors, 4 outages.
- **Still open.** `split_among_all_excludes_an_unseen_join_directly_after_it_whichever_clock_is_wrong` shows the limit, and is expected to fail.
