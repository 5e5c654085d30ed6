# Bug 1593: many quiet groups left airtime unused

- **Found by** the scenarios, after the fix of bug 1500.
- **Symptom.** `campsite` had a p99 of up to 11 s at 42% airtime, against a limit of 3 s. Before that fix one seed had 4.2 s.
- **Cause.** Other groups' turns counted four times, also on a channel without collisions. A quiet group waits for repair and skips turns, so it kept a part that it did not fill.
- **Fix.** They count more [only after collisions](../crowded-channel.md#4-counting-more-only-after-collisions), which has the measurements and the cost.
- **Tests.** `quiet_groups_stay_fast_on_a_channel_without_collisions`, which was an expected failure, and `a_group_gets_what_large_groups_leave_on_a_channel_without_collisions`.
- **Margin.** That test's run had a p99 of 2.6 s when the fix landed, and 4.0 s on an earlier commit with the same fix. The figure is the slowest of about 90 payments, and the slow one was not traced.
  The formation took 116 s, against a limit of 170 s.
- **No expected failure.** One run of `campsite` takes 150 s of CPU time, and the tested seeds keep the limit. Five groups at 250 kbit/s are cheap, but have a median of 3.4 s, which is another symptom.
