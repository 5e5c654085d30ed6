# Bug 1593: many quiet groups leave airtime unused

- **Found by** the scenarios, after the fix of bug 1500.
- **Symptom.** `campsite` has a p99 of up to 11 s at 42% airtime, against a limit of 3 s. Before that fix one seed had 4.2 s.
- **Cause.** Other groups' turns [count four times](../crowded-channel.md#costs-and-open-points), also on a channel without collisions.
- **Status.** Open. `quiet_groups_stay_fast_on_a_channel_without_collisions` is expected to fail. Counting more only after collisions was not tried.
