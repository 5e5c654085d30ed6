# Bug 246: a waiting split charged a later joiner if its node's clock was ahead

- **Found by** the clients tester, a model. With the clock 60 s ahead, a split among five became six shares.
- **Cause.** The fix of bug 242 corrected only a clock that was behind, by the time of the last record.
- **Failed attempt.** Estimating the clock's error from the other voters' newest events still charged a member that joined directly after
  the split, and caused bug 263.
- **Fix.** That of [bug 263](bug-263-split-omits-earlier-joiner.md), which reads no clock.
- **Test.** `split_among_all_does_not_charge_an_unseen_join_directly_after_it_whichever_clock_is_wrong`.
