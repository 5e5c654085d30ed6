# Bug 1592: slow devices congest a crowded channel

- **Found by** the full-size run after the fix of bug 1500.
- **Symptom.** Where an eighth or more of a channel's 600 phones are short of CPU or have slow disks, a quarter to a half of the frames collide, and payments take minutes.
  [The runs](../where-the-time-goes.md) have the figures. `crowded_channel.toml`, in which a quarter of the members pause for 8 s, also misses its limit.
- **Cause.** Not traced. Pulls and syncs grow to about as many bytes as the turns.
- **Status.** Open, with no test of its own: one run of that scenario takes over 200 s.
