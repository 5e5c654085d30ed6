# Bug 266: a clock correction changed the participants of a waiting split

- **Found by** the clients tester, a model. Correcting the clock by 120 s charged a later joiner, or omitted an earlier one.
- **Cause.** The clock's present error was applied to a time that was stored under its earlier error.
- **Fix and cost.** Those of [bug 263](bug-263-split-omits-earlier-joiner.md), which reads no clock.
- **Test.** `split_among_all_fails_after_unseen_joins_whatever_its_clock_reads`, which corrects the clock after each short outage.
