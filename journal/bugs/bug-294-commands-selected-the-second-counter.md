# Bug 294: with two counters, commands acted on the wrong stall

- **Found by** a tester of the fix, a model.
- **Symptom.** Staff of stall A opened a second counter B, and A's till joined B as staff. On that till, `refund` paid B's customer, `dissolve` closed B, and
  `stall open` founded a third stall.
- **Cause.** Since the fix of [bug 285](bug-285-new-stall-named-no-predecessor.md), B named A, so A counted as replaced.
- **Fix.** `stall open` ignores another till's running stall in which the device has no vote. B also names A after `stall reopen`, so the command line no longer
  counts a till's running stall as replaced by that of another till, and asks for `--group`.
- **Tests.** `second_counter_does_not_name_the_running_stall`, `working_till_returns_its_stall_after_joining_the_successor` and
  `successor_of_another_till_is_not_the_default_on_a_working_till`. The first replaces a test that required the opposite. In the seeded sequences of
  `stall_chain.rs`, a stall now dissolves before its staff run `stall open`.
- **Cost.** Staff without a vote name a lost till's stall only with `stall reopen`.
- **The wallet** had the same mistake: on A's till it hid A's code, and sent a block order only to B. It now treats A as open while the till votes there with a
  quorum. The test is "a working till blocks a ticket at its own stall after joining the stall that reopened it".
- **Closed in 0.5.0.** After `stall reopen`, `stall open` on A's till continued from B if the till voted in B or B had ended. The device now records its
  current stall, and joining B does not change that while it runs A. Only its own `reopen` retires a stall that takes payments. See
  [known stalls](../known-stalls.md). The test is `working_till_returns_its_stall_after_the_successor_has_dissolved`.
