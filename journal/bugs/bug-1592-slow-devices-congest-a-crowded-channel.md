# Bug 1592: slow devices congest a crowded channel

- **Found by** the full-size run after the fix of bug 1500.
- **Symptom.** Where an eighth or more of a channel's 600 phones are short of CPU or have slow disks, a quarter to a half of the frames collide, and payments take minutes.
  [The runs](../where-the-time-goes.md) have the figures. `crowded_channel.toml`, in which a quarter of the members pause for 8 s, also misses its limit.
- **Cause.** The emulator made most of the collisions (bug 2501), the placement overloaded its machines (2503), and a late node asked again for what it had
  not read ([2502](bug-2502-lateness-counts-as-loss.md)).
- **Fix.** Those of the three bugs. [The read horizon](../read-horizon.md) has the measurements on one channel.
- **Test.** `latency_recovers_within_20_s_of_a_cpu_shortage` in `lateness.rs`.
- **What remains.** At full size the p99 is 4.5 s, and 80 payments did not become final in groups with a quorum. [The run](../where-the-time-goes.md#why-the-last-were-last) has the leads. No test shows that.
  A simulated run of `crowded_channel` takes 180 s of CPU time. Three groups of 30 at 1 Mbit/s had a p99 of at most 3.2 s, and left nothing pending.
